"""Steer a mesh of real processes: diverge, adopt older weights, and change the data."""

import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path

NODE_COUNT = 6
FIRST_PORT = 17640
GOOD_EPOCH = 64
RUN_FILE = """
model = { width = 32, hidden_width = 64, layer_count = 2, head_count = 2, sequence_length = 32 }
training = { sequence_count = 64, learning_rate_scale = 2.0 }
mesh = { traffic_fraction = 8.0, uplink_bits_per_second = 400_000, payload_bytes = 4000 }
"""


def build_command(arguments):
    return [sys.executable, "-m", "loom_mesh", *arguments.split()]


def run_command(arguments, expects_success=True):
    result = subprocess.run(build_command(arguments), capture_output=True, text=True, check=False)
    print(f"loom {arguments}\n{result.stdout}{result.stderr[-400:]}", flush=True)
    assert (result.returncode == 0) == expects_success


def start_node(index):
    arguments = f"node --genesis genesis.json --data-directory node{index} --threads 1 --loss-interval 4"
    arguments += f" --listen 127.0.0.1:{FIRST_PORT + index} --api 127.0.0.1:{FIRST_PORT + index} --keep-history"
    with Path(f"node{index}.log").open("a") as log:
        return subprocess.Popen(build_command(arguments), stdout=log, stderr=log)


def wait_for_epoch(epoch, index=0, timeout_seconds=300):
    deadline, command = time.monotonic() + timeout_seconds, build_command(f"status --json --data-directory node{index}")
    while time.monotonic() < deadline:
        status = json.loads(subprocess.run(command, capture_output=True, check=False).stdout or "{}")
        if status.get("finalized_epoch", -1) >= epoch and status["is_registered"]:
            epoch, loss, credit = status["finalized_epoch"], status["training"]["loss"], status["credit"]
            print(f"node{index}: {epoch=} {loss=} {credit=} registry_size={status['registry_size']}", flush=True)
            return epoch
        time.sleep(1)
    raise TimeoutError(f"node{index} was not registered in {epoch=} after {timeout_seconds=}")


def submit_change(number, arguments):
    run_command(f"steer {arguments} --number {number}")
    run_command(f"steer submit steering-{number}.json --data-directory node0")


def steer_mesh(nodes):
    wait_for_epoch(GOOD_EPOCH)
    submit_change(1, "train --learning-rate-scale 10")
    wait_for_epoch(GOOD_EPOCH + 40)
    submit_change(2, "train --learning-rate-scale 0.5")
    run_command(f"steer adopt {GOOD_EPOCH} --source node0")
    run_command("steer submit steering-3.json --data-directory node0")
    wait_for_epoch(wait_for_epoch(0) + 20)
    Path("data.toml").write_text("[data]\nseed = 1\n")
    submit_change(4, "train --data data.toml")
    run_command("steer submit steering-1.json --data-directory node0", expects_success=False)
    run_command("steer train --learning-rate-scale 1000 --number 5", expects_success=False)
    run_command("steer pause --number 5 --key node1/node.key")
    run_command("steer submit steering-5.json --data-directory node0", expects_success=False)
    run_command("steer show node0")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    (output_directory := parser.parse_args().output_directory).mkdir(parents=True)
    os.chdir(output_directory)
    Path("run.toml").write_text(RUN_FILE)
    for index in range(NODE_COUNT):
        run_command(f"keygen --name n{index} --data-directory node{index} --advertise 127.0.0.1:{FIRST_PORT + index}")
    run_command("init run.toml " + " ".join(f"node{index}/member.json" for index in range(NODE_COUNT)))
    nodes = [start_node(index) for index in range(NODE_COUNT)]
    try:
        steer_mesh(nodes)
    finally:
        for node in nodes:
            node.kill()
            node.wait()
    run_command("verify node0 --workers 1")


if __name__ == "__main__":
    main()
