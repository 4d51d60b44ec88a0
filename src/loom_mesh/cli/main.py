"""Train one model on untrusted volunteer machines, with bit-exact replay and BFT checkpoints."""

import argparse
import glob
import importlib
import io
import os
import signal
import sys
from collections.abc import Sequence
from typing import NoReturn

from loom_mesh import PROTOCOL_VERSION, __version__
from loom_mesh.cli.formatting import describe_error
from loom_mesh.cli.interruptions import interrupt_on_signal, interrupt_unless_ignored, is_interruption

# Each command is the module `loom_mesh.cli.<name>`, with `add_arguments` and `run_command`. Only one is imported.
COMMANDS = {
    "demo": "train on a local mesh with hostile nodes and a crash, then verify the chain",
    "data": "prepare training data",
    "plan": "print the groups, byte budget, forgery bound and resource needs of a configuration",
    "trial": "train a configuration on this machine, without a network, and print its losses",
    "keygen": "create a node identity",
    "init": "create the genesis of a run",
    "admit": "create an admission ticket for a volunteer",
    "invite": "print single-use invitations, with which volunteers join in one command",
    "invitations": "print each invitation's label, status and key as CSV",
    "signup": "serve a page on which strangers request invitations, and approve their requests",
    "steer": "change the training, the members, the keys or the protocol of a running run",
    "doctor": "check this machine before it joins a run",
    "node": "run one node",
    "stage": "name the later release that a node continues in at the run's upgrade",
    "status": "report a node's progress, credit and the reason for a stall",
    "watch": "follow a run's loss, throughput and alarms, also in TensorBoard",
    "replay": "replay one update",
    "verify": "check a whole chain, replaying every update",
    "export": "write a finalized checkpoint as a Hugging Face model",
    "publish": "write a recent checkpoint as static files, from which newcomers start",
    "eval": "print a checkpoint's loss on your own files, or complete prompts",
    "credits": "print each key's verified credit as CSV",
    "migrate": "continue a run of an older release, or one that has lost its quorum",
    "cluster": "run a test scenario on real processes and check the promises",
}
EXIT_MISMATCH = 1
EXIT_USAGE = 2
EXIT_INTERRUPTED = 130
EXIT_BROKEN_PIPE = 141


class _ArgumentParser(argparse.ArgumentParser):
    def error(self, message: str) -> NoReturn:
        from loom_mesh.cli.formatting import sanitize_message

        super().error(sanitize_message(message))


def create_parser(selected_command: str | None) -> argparse.ArgumentParser:
    parser = _ArgumentParser(prog="loom", description=__doc__)
    parser.add_argument("--version", action="store_true", help="print the version and exit")
    subparsers = parser.add_subparsers(dest="command", metavar="COMMAND")
    for name, summary in COMMANDS.items():
        subparser = subparsers.add_parser(name, help=summary)
        if name == selected_command:
            module = importlib.import_module(f"loom_mesh.cli.{name}")
            subparser.description = module.__doc__
            subparser.set_defaults(run_command=module.run_command)
            module.add_arguments(subparser)
    return parser


def main(argv: Sequence[str] | None = None) -> int:
    try:
        with interrupt_on_signal(signal.SIGTERM), interrupt_unless_ignored("SIGINT"):
            return _dispatch_command(sys.argv[1:] if argv is None else argv)
    except (KeyboardInterrupt, Exception) as error:
        if not is_interruption(error):
            raise
        return EXIT_INTERRUPTED


def expand_wildcards(argv: Sequence[str]) -> list[str]:
    """Do what POSIX shells do and Windows shells leave to the program. A pattern without a match stays as it is."""
    return [path for word in argv for path in (("*" in word or "?" in word) and sorted(glob.glob(word))) or [word]]


def _dispatch_command(argv: Sequence[str]) -> int:
    # An idle OpenBLAS thread spins for 2**28 cycles by default, which costs 0.1 s per core in each process started.
    os.environ.setdefault("OPENBLAS_THREAD_TIMEOUT", "20")
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # Names and paths may be outside the terminal's encoding.
    parser = create_parser(argv[0] if argv else None)
    arguments = parser.parse_args(expand_wildcards(argv) if sys.platform == "win32" else argv)
    arguments.command_line = argv
    if arguments.version:
        print(f"loom {__version__} (protocol {PROTOCOL_VERSION})")
        return 0
    if "run_command" not in arguments:
        parser.print_help(sys.stderr)
        return EXIT_USAGE
    try:
        exit_status: int = arguments.run_command(arguments)
        sys.stdout.flush()
    except BrokenPipeError:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())  # The flush at exit would fail again.
        return EXIT_BROKEN_PIPE
    except (ValueError, OSError, MemoryError) as error:
        if os.environ.get("LOOM_DEBUG"):
            raise
        return _report_error(arguments.command, error)
    return exit_status


def _report_error(command: str, error: Exception) -> int:
    from loom_mesh.errors import ChainError

    print(f"loom {command}: error: {describe_error(error)}", file=sys.stderr)
    return EXIT_MISMATCH if isinstance(error, ChainError) else EXIT_USAGE
