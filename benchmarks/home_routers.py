"""Real `loom node` processes behind Linux NAT routers, without any network option. Needs root, iproute2 and nftables.

    unshare --net --mount python benchmarks/home_routers.py mixed

Every router and host has its own network namespace. A fifth of the nodes are public founders. In `mixed`, a sixth of
the others are behind symmetric NATs, a sixth share a router in pairs, and every third router accepts unsolicited input.
"""

import argparse
import contextlib
import itertools
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

LOOM = f"{sys.executable} -m loom_mesh"
WARMUP_EPOCHS, REBOOT_EPOCHS = 25, 12
EPOCH_TIMEOUT_SECONDS = 120


def run_script(script):
    return subprocess.check_output(["sh", "-ec", script], text=True)


def create_router(index, translation):
    router, subnet = f"router{index}", f"198.18.{index}"
    run_script(f"""
        ip netns add {router}; ip link add name isp{index} up type veth peer name wan netns {router}
        ip address add {subnet}.1/24 dev isp{index}
        ip -n {router} address add {subnet}.2/24 dev wan; ip -n {router} link set wan up
        ip -n {router} link set lo up; ip -n {router} route add default via {subnet}.1""")
    if translation:
        run_script(f"""
            ip -n {router} link add name lan up type bridge; ip -n {router} address add 192.168.1.1/24 dev lan
            ip netns exec {router} sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'
            ip netns exec {router} nft 'table ip home {{
                chain post {{ type nat hook postrouting priority 100; oifname wan {translation}; }}
                chain input {{ type filter hook input priority 0; iifname wan {"drop" if index % 3 else "accept"}; }}
            }}'""")


def create_host(index, mode, public_count, bits_per_second):
    """Return the namespace of a node."""
    is_public = mode == "public" or index < public_count
    is_second_host = mode == "mixed" and not is_public and index % 12 == 11
    if not is_second_host:
        is_symmetric = mode == "symmetric" or index % 6 == 1
        create_router(index, "" if is_public else "masquerade fully-random" if is_symmetric else "masquerade")
    host, router = f"router{index}" if is_public else f"host{index}", f"router{index - is_second_host}"
    if not is_public:
        run_script(f"""
            ip netns add {host}
            ip -n {router} link add name port{index} up master lan type veth peer name wan netns {host}
            ip -n {host} address add 192.168.1.{2 + is_second_host}/24 dev wan; ip -n {host} link set wan up
            ip -n {host} link set lo up; ip -n {host} route add default via 192.168.1.1""")
    run_script(f"tc -n {host} qdisc add dev wan root tbf rate {bits_per_second}bit burst 4000 limit 50000")
    return host


def read_events(index, name):
    path = Path(f"n{index}/events.jsonl")
    events = map(json.loads, path.read_bytes().split(b"\n")[:-1] if path.exists() else [])
    return {event["epoch"]: event for event in events if event["event"] == name}


def wait_for_epoch(epoch):
    """Return the times at which the first node finalized the remaining epochs."""
    times = {}
    for next_epoch in range(max(read_events(0, "finalized"), default=0) + 1, epoch + 1):
        deadline = time.monotonic() + EPOCH_TIMEOUT_SECONDS
        while max(read_events(0, "finalized"), default=0) < next_epoch:
            if time.monotonic() > deadline:
                raise TimeoutError(f"epoch {next_epoch} took over {EPOCH_TIMEOUT_SECONDS} s")
            time.sleep(0.05)
        times[next_epoch] = time.monotonic()
    return list(times.values())


def fetch_documents(host, paths):
    program = "import sys, urllib.request as r; [print(r.urlopen(url).read().decode()) for url in sys.argv[1:]]"
    urls = " ".join(f"http://127.0.0.1:8470{path}" for path in paths)
    output = run_script(f"no_proxy=* ip netns exec {host} {sys.executable} -c '{program}' {urls}")
    return [json.loads(line) for line in output.splitlines() if line]


def reboot_router(index, has_new_address):
    script = "conntrack -F 2>&1"
    if has_new_address:
        subnet = f"198.18.{index}"
        script += f"; ip address flush wan; ip address add {subnet}.3/24 dev wan; ip route add default via {subnet}.1"
    run_script(f"ip netns exec router{index} sh -ec '{script}'")


def run_mesh(arguments, cleanup):
    node_count, public_count = arguments.node_count, arguments.node_count // 5
    rate = round(15_600 * arguments.time_compression)
    run_script("mkdir -p /run/netns; mount -t tmpfs none /run/netns; echo 1 > /proc/sys/net/ipv4/ip_forward")
    hosts = [create_host(index, arguments.mode, public_count, rate) for index in range(node_count)]
    options = [f"--advertise 198.18.{index}.2:7470" * (index < public_count) for index in range(node_count)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(run_script, (f"{LOOM} keygen --data-directory n{i} {item}" for i, item in enumerate(options))))
    Path("run.toml").write_text(f"[training]\nsequence_count = 2\n[mesh]\nuplink_bits_per_second = {rate}\n")
    run_script(f"{LOOM} init run.toml {' '.join(f'n{index}/member.json' for index in range(node_count))}")
    for index, host in enumerate(hosts):
        command = f"ip netns exec {host} {LOOM} node --data-directory n{index} --genesis genesis.json --threads 1"
        with Path(f"n{index}.log").open("w") as log:
            process = cleanup.enter_context(subprocess.Popen(command.split(), stderr=log))
        cleanup.callback(process.kill)
    wait_for_epoch(WARMUP_EPOCHS)
    reboot_epoch = WARMUP_EPOCHS + arguments.epoch_count
    times = wait_for_epoch(reboot_epoch)
    seconds = [end - start for start, end in itertools.pairwise(times)]
    rebooted = [] if arguments.mode == "public" else range(public_count, public_count + 4)
    for index in rebooted:
        reboot_router(index, has_new_address=index % 2)
    wait_for_epoch(reboot_epoch + REBOOT_EPOCHS + 1)
    paths = [f"/v1/checkpoints/{epoch}" for epoch in range(WARMUP_EPOCHS, reboot_epoch + REBOOT_EPOCHS)]
    statuses = [fetch_documents(host, ["/v1/status"])[0] for host in hosts]
    later_epochs = set(range(reboot_epoch + 1, reboot_epoch + REBOOT_EPOCHS + 1))
    histories = [read_events(index, "finalized") for index in range(node_count)]
    totals = [
        {epoch: item["sent_bytes"] + item["received_bytes"] for epoch, item in events.items() if item["is_live"]}
        for events in histories
    ]
    return {
        "median_epoch_seconds": round(statistics.median(seconds), 2),
        "mean_epoch_seconds": round(statistics.mean(seconds), 2),
        "epochs_by_merged_count": Counter(len(item["merged_groups"]) for item in fetch_documents(hosts[0], paths)),
        "classes": Counter(status["network"]["ipv4"] for status in statuses),
        "registry_size": statuses[0]["registry_size"],
        "max_hashes_per_epoch": max(
            Counter(
                epoch for epoch, _ in {(e, item["hash"]) for events in histories for e, item in events.items()}
            ).values()
        ),
        "max_bytes_between_live_epochs": max(
            total[epoch] - total[epoch - 1] for total in totals for epoch in total if epoch - 1 in total
        ),
        "epochs_missed_after_reboot": [
            len(later_epochs - {epoch for epoch, event in histories[index].items() if event["is_live"]})
            for index in rebooted
        ],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["public", "mixed", "symmetric"])
    parser.add_argument("--node-count", type=int, default=30)
    parser.add_argument("--epoch-count", type=int, default=30, help="measured, after the warm-up")
    parser.add_argument("--time-compression", type=float, default=5, help="multiplies the stand-in's link rate")
    parser.add_argument("--output-directory", type=Path, help="keeps the nodes' files")
    arguments = parser.parse_args()
    if run_script("ip route"):
        raise SystemExit("run this script in a new network namespace: unshare --net --mount python ...")
    with contextlib.ExitStack() as cleanup:
        directory = arguments.output_directory or Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        directory.mkdir(exist_ok=True)
        cleanup.enter_context(contextlib.chdir(directory))
        print(json.dumps(run_mesh(arguments, cleanup)), flush=True)


if __name__ == "__main__":
    main()
