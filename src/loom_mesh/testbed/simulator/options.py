"""The output options of the commands that simulate. Importing them loads no kernel."""

import argparse
import re


def _compile_pattern(text: str) -> re.Pattern[str]:
    try:
        return re.compile(text)
    except re.error as error:
        raise argparse.ArgumentTypeError(str(error)) from None


def add_output_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--trace", metavar="REGEX", type=_compile_pattern, help="print the matching events of shard 0")
    parser.add_argument("--json", action="store_true", help="print the report as JSON")
