"""Runs `loom node` processes on loopback, and records the requests to their HTTP APIs."""

import hashlib
import http.client
import json
import random
import subprocess
import sys
import threading
import time

TIMEOUT_SECONDS = 600


def wait_until(predicate, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"{description} did not happen within {TIMEOUT_SECONDS=}"
        time.sleep(0.2)
    return result


class RecordedMesh:
    """Node `index` has the directory `node<index>`. No other test may use the loopback address `host`."""

    def __init__(self, directory, host):
        self.directory, self.host, self.processes = directory, host, {}
        self._lock = threading.Lock()
        (directory / "bodies").mkdir()

    def get_address(self, index):
        """Return the address for both UDP and HTTP."""
        return f"{self.host}:{17000 + index}"

    def run_loom(self, *arguments):
        command = [sys.executable, "-m", "loom_mesh", *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, cwd=self.directory)
        assert result.returncode == 0, (arguments, result.stderr)
        return result.stdout

    def create_key(self, index):
        name = f"node{index}"
        self.run_loom("keygen", "--data-directory", name, "--name", name, "--advertise", self.get_address(index))

    def start_node(self, index, *options):
        command = [sys.executable, "-m", "loom_mesh", "node", "--data-directory", f"node{index}", "--threads", "1"]
        command += ["--listen", self.get_address(index), "--api", self.get_address(index), "--device", "numpy"]
        with (self.directory / f"node{index}.log").open("a") as log_file:
            self.processes[index] = subprocess.Popen(
                [*command, "--loss-interval", "0", *options], stdout=log_file, stderr=log_file, cwd=self.directory
            )

    def kill_node(self, index):
        self.processes[index].kill()
        self.processes[index].wait()

    def write_record(self, kind, **fields):
        with self._lock, (self.directory / "record.jsonl").open("a") as record_file:
            print(json.dumps({"kind": kind, "time": time.time(), **fields}), file=record_file)

    def send_request(self, index, path):
        """Record one request, and return its body if the status is 200."""
        fields = {"node": index, "path": path, "sent": time.time()}
        connection = http.client.HTTPConnection(self.get_address(index), timeout=60)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            code, body = response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            code, body = None, repr(error).encode()
        finally:
            connection.close()
        if code != 200 or path in ("/v1/status", "/metrics"):
            fields["text"] = body.decode()
        else:
            fields["digest"] = hashlib.sha256(body).hexdigest()
            (self.directory / "bodies" / fields["digest"]).write_bytes(body)
        self.write_record("request", code=code, **fields)
        return body if code == 200 else None

    def get_status(self, index):
        return json.loads(self.send_request(index, "/v1/status") or "{}")

    def get_epoch(self, index):
        return self.get_status(index).get("finalized_epoch", 0)

    def send_random_requests(self, index, stop_requested):
        generator, latest_epoch = random.Random(index), 1
        while not stop_requested.wait(0.1):
            latest_epoch = max(latest_epoch, self.get_epoch(index))
            recent_epoch = max(1, latest_epoch - generator.randrange(12))
            epoch = generator.choice([generator.randint(1, latest_epoch), recent_epoch, "latest"])
            prefix = f"/v1/checkpoints/{epoch}"
            paths = [prefix, f"{prefix}/state", f"{prefix}/proof", f"/v1/credits?epoch={epoch}", "/metrics"] * 3
            self.send_request(index, generator.choice([*paths, f"{prefix}/weights"]))
