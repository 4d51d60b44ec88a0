"""Records what the HTTP APIs of a running mesh return, for check.py. It shares no code with the product.

SIGTERM or Ctrl-C ends the recording, after every node has been asked again for every epoch.
"""

import argparse
import hashlib
import http.client
import json
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

POLL_INTERVAL_SECONDS = 0.5
WEIGHTS_INTERVAL_SECONDS = 10
TIMEOUT_SECONDS = 5
WEIGHTS_TIMEOUT_SECONDS = 120
RECENT_EPOCH_COUNT = 4


class Recorder:
    def __init__(self, addresses, file):
        self.stop_requested = threading.Event()
        self._addresses, self._file, self._lock = addresses, file, threading.Lock()
        self._part_digests = {}  # By epoch, from the first node that reported it.

    def send_request(self, node, path, purpose, epoch=None, timeout_seconds=TIMEOUT_SECONDS):
        """Record one request, and return its JSON body, the SHA-256 of another body, or None after a failure."""
        record = {"sent": time.time(), "node": node, "path": path, "purpose": purpose, "epoch": epoch}
        try:
            with closing(http.client.HTTPConnection(self._addresses[node], timeout=timeout_seconds)) as connection:
                connection.request("GET", path)
                response = connection.getresponse()
                code, data = response.status, response.read()
            is_json = "json" in response.getheader("Content-Type", "")
            body = json.loads(data) if is_json else hashlib.sha256(data).hexdigest()
        except (OSError, http.client.HTTPException) as error:
            code, body = None, repr(error)
        with self._lock:
            print(json.dumps(record | {"received": time.time(), "code": code, "body": body}), file=self._file)
        return body if code == 200 else None

    def follow_node(self, node):
        fetched_epoch, probed_epoch = -1, 0
        while not self.stop_requested.wait(POLL_INTERVAL_SECONDS):
            status = self.send_request(node, "/v1/status", "status")
            if status and status["finalized_epoch"] != fetched_epoch:
                self.send_request(node, "/v1/credits", "credits")
                for epoch in range(max(1, fetched_epoch + 1), status["finalized_epoch"] + 1):
                    self._fetch_checkpoint(node, epoch)
                fetched_epoch = status["finalized_epoch"]
            # Every node is asked as soon as any node calls an epoch final.
            while probed_epoch + 1 in self._part_digests:
                probed_epoch += 1
                if status:
                    self._fetch_parts(node, probed_epoch, "new_part")
        if self.send_request(node, "/v1/status", "status"):
            for epoch in sorted(self._part_digests):
                if self._fetch_checkpoint(node, epoch):
                    self._fetch_parts(node, epoch, "old_part")

    def sample_weights(self):
        generator = random.Random(0)
        while not self.stop_requested.wait(WEIGHTS_INTERVAL_SECONDS):
            if epochs := sorted(self._part_digests)[:-1]:
                epoch = generator.choice(epochs if generator.random() < 0.2 else epochs[-RECENT_EPOCH_COUNT:])
                for node in generator.sample(range(len(self._addresses)), 2):
                    path = f"/v1/checkpoints/{epoch}/weights"
                    self.send_request(node, path, "weights", epoch, WEIGHTS_TIMEOUT_SECONDS)

    def _fetch_checkpoint(self, node, epoch):
        if checkpoint := self.send_request(node, f"/v1/checkpoints/{epoch}", "checkpoint", epoch):
            self._part_digests.setdefault(epoch, list(filter(None, checkpoint["part_digests"])))
        return checkpoint

    def _fetch_parts(self, node, epoch, purpose):
        for digest in self._part_digests[epoch]:
            self.send_request(node, f"/v1/blobs/{digest}", purpose, epoch)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="the JSON Lines file to create")
    parser.add_argument("addresses", nargs="+", metavar="HOST:PORT", help="the API of every node")
    arguments = parser.parse_args()
    node_count = len(arguments.addresses)
    with arguments.record.open("x", buffering=1) as file, ThreadPoolExecutor(node_count + 1) as pool:
        recorder = Recorder(arguments.addresses, file)
        for number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(number, lambda *_: recorder.stop_requested.set())
        futures = [pool.submit(recorder.follow_node, node) for node in range(node_count)]
        for future in [*futures, pool.submit(recorder.sample_weights)]:
            future.result()


if __name__ == "__main__":
    main()
