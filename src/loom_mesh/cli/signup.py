"""Serve a page on which strangers request invitations. It hands out lines from `loom invite`, and needs no key.

Admission is the only defence against one person with many nodes, so check each request before you approve it.
"""

import argparse
import asyncio
import contextlib
import datetime
import sys
from pathlib import Path

from loom_mesh.api.http_server import Request, Response, serve_requests
from loom_mesh.cli.csv_output import print_csv
from loom_mesh.cli.formatting import describe_error, print_warning
from loom_mesh.cli.init import ADMISSION_KEY_FILE_NAME
from loom_mesh.cli.invitation_line import InvitationLine, decode_line, load_genesis
from loom_mesh.cli.options import parse_count, parse_path, parse_socket_address
from loom_mesh.cli.recruiting.invitation_file import append_records, normalize_label
from loom_mesh.cli.recruiting.signup_routes import route_request
from loom_mesh.cli.recruiting.signup_store import Pool, RateLimits, SignupStore
from loom_mesh.network.interface import Address
from loom_mesh.network.udp import format_address

DEFAULT_DIRECTORY = "signup"
DEFAULT_ADDRESS = "127.0.0.1:8471"
ERASE_INTERVAL_SECONDS = 60.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    _add_directory_option(parser, parse_path(DEFAULT_DIRECTORY))
    parser.add_argument(
        "--listen",
        type=parse_socket_address,
        default=DEFAULT_ADDRESS,
        metavar="HOST:PORT",
        help=f"publish it through an HTTPS proxy (default: {DEFAULT_ADDRESS})",
    )
    limits = RateLimits()
    for option, default, scope in (
        ("--client-rate", limits.per_client, "one IP address"),
        ("--total-rate", limits.total, "all clients"),
    ):
        summary = f"requests for an invitation per hour from {scope} (default: {default})"
        parser.add_argument(option, type=parse_count, default=default, metavar="N", help=summary)
    parser.set_defaults(run_action=_serve_page)
    subparsers = parser.add_subparsers(metavar="ACTION", help="without one, serve the page")
    actions = {}
    for name, summary, run_action in (
        ("add", "add lines from `loom invite` to the pool", _add_lines),
        ("discard", "erase the lines that nobody has collected, such as expired ones", _discard_lines),
        ("list", "print the pending requests as CSV", _list_requests),
        ("approve", "let each request collect one invitation", _decide_requests),
        ("reject", "reject requests, or withdraw their approval", _decide_requests),
        ("export", "merge the labels of the collected invitations into an invitation file", _export_labels),
    ):
        actions[name] = subparsers.add_parser(name, help=summary, description=summary)
        actions[name].set_defaults(run_action=run_action)
        _add_directory_option(actions[name], argparse.SUPPRESS)
    actions["add"].add_argument("file", nargs="?", type=parse_path, metavar="FILE", help="default: standard input")
    actions["list"].add_argument("--all", action="store_true", help="also print the decided requests")
    for name, status in (("approve", "approved"), ("reject", "rejected")):
        actions[name].add_argument("numbers", type=parse_count, nargs="*", metavar="NUMBER")
        actions[name].set_defaults(status=status, label=None, all_pending=False)
    actions["reject"].add_argument("--all-pending", action="store_true", help="also reject every pending request")
    actions["approve"].add_argument("--label", metavar="TEXT", help="replaces the name and contact in the label")
    actions["export"].add_argument("file", type=parse_path, metavar="FILE", help="such as invitations.json")


def _add_directory_option(parser: argparse.ArgumentParser, default: object) -> None:
    summary = f"holds the pool and the requests (default: {DEFAULT_DIRECTORY})"
    parser.add_argument("--signup-directory", type=parse_path, default=default, metavar="DIR", help=summary)


def run_command(arguments: argparse.Namespace) -> int:
    arguments.run_action(arguments, SignupStore(arguments.signup_directory))
    return 0


def _serve_page(arguments: argparse.Namespace, store: SignupStore) -> None:
    _print_pool(store.read_pool())
    for directory in {Path.cwd(), arguments.signup_directory.resolve()}:
        if (path := directory / ADMISSION_KEY_FILE_NAME).exists():
            print_warning(f"the page does not need {path}; keep that key off a machine that serves the public")
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(_run_server(store, arguments.listen, RateLimits(arguments.client_rate, arguments.total_rate)))


async def _run_server(store: SignupStore, address: Address, limits: RateLimits) -> None:
    lock = asyncio.Lock()  # SQLite would poll for its own lock.

    async def handle_request(request: Request, _: contextlib.AsyncExitStack) -> Response:
        async with lock:
            return await asyncio.to_thread(route_request, store, limits, request)

    async with serve_requests(handle_request, address, "--listen", allows_post=True) as bound_address:
        print(f"Serving the sign-up page at http://{format_address(bound_address)}", file=sys.stderr, flush=True)
        while True:
            await asyncio.sleep(ERASE_INTERVAL_SECONDS)
            try:
                await asyncio.to_thread(store.erase_due_lines)
            except OSError as error:
                print_warning(describe_error(error))


def _add_lines(arguments: argparse.Namespace, store: SignupStore) -> None:
    lines = _read_lines(arguments.file)
    added_count = store.add_lines(lines, load_genesis(lines[0]))
    print(f"Added {added_count} lines; skipped {len(lines) - added_count} that were added before", file=sys.stderr)
    _print_pool(store.read_pool())


def _read_lines(path: Path | None) -> list[InvitationLine]:
    source, lines = path or "the standard input", []
    try:
        text = (path.read_bytes() if path else sys.stdin.buffer.read()).decode("utf-8-sig")
    except UnicodeDecodeError:
        raise ValueError(f"{source} is not UTF-8 text; save it as UTF-8") from None
    for number, item in enumerate(text.splitlines(), 1):
        try:
            lines += [decode_line(item)] if item.strip() else []
        except ValueError as error:
            raise ValueError(f"{source}, line {number}: {error}") from None
    if (run_count := len({line.run_id for line in lines})) != 1:
        raise ValueError(f"{source} has invitations for {run_count} runs, expected the output of one `loom invite`")
    return lines


def _discard_lines(arguments: argparse.Namespace, store: SignupStore) -> None:
    print(f"Erased {store.discard_lines()} lines", file=sys.stderr)


def _list_requests(arguments: argparse.Namespace, store: SignupStore) -> None:
    _print_pool(store.read_pool())
    rows = [
        (
            item.number,
            item.status,
            item.label,
            item.message,
            item.client,
            _format_time(item.request_time),
            invitation_id,
        )
        for item, invitation_id in store.list_requests()
        if arguments.all or item.status == "pending"
    ]
    print_csv(["number", "status", "label", "message", "client", "request_time", "invitation_id"], rows)


def _decide_requests(arguments: argparse.Namespace, store: SignupStore) -> None:
    numbers = set(arguments.numbers)
    if arguments.all_pending:
        numbers |= {request.number for request, _ in store.list_requests() if request.status == "pending"}
    elif not numbers:
        raise ValueError("expected the NUMBER of at least one request; see `loom signup list`")
    label = None if arguments.label is None else normalize_label(arguments.label)
    store.set_status(sorted(numbers), arguments.status, label)
    approved_count = sum(request.status == "approved" for request, _ in store.list_requests())
    print(f"{arguments.status.capitalize()} {len(numbers)} requests", file=sys.stderr)
    if approved_count > (available_count := store.read_pool().available_count):
        print_warning(f"{approved_count} approved requests wait for {available_count} lines; run `loom signup add`")


def _export_labels(arguments: argparse.Namespace, store: SignupStore) -> None:
    append_records(arguments.file, records := store.list_collected_records())
    print(f"Wrote {len(records)} labels to {arguments.file}", file=sys.stderr)


def _print_pool(pool: Pool) -> None:
    free_count = max(0, pool.capacity - pool.stored_count)
    print(f"Pool: {pool.available_count} lines available; {free_count} more can be added", file=sys.stderr)


def _format_time(seconds: float) -> str:
    return datetime.datetime.fromtimestamp(seconds, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
