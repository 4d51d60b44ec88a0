"""Runs the model once: `python -m experiments.overlay.model --node-count 512 --crashed-share 0.15`."""

import argparse
import dataclasses
import gc

from experiments.overlay.model.report import create_report, format_details
from experiments.overlay.model.settings import Settings
from experiments.overlay.model.world import World


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dataclasses.asdict(Settings()).items():
        flag = "--" + name.replace("_", "-")
        if isinstance(default, bool):
            parser.add_argument(flag, action=argparse.BooleanOptionalAction, default=default)
        else:
            parser.add_argument(flag, type=type(default), default=default)
    gc.disable()  # Full collections of 4,000 nodes would take a third of the time.
    world = World(Settings(**vars(parser.parse_args())))
    world.run()
    print(format_details(world))
    print(create_report(world))


if __name__ == "__main__":
    main()
