"""Plot validation loss against time from rows that time_to_target.py printed. Needs matplotlib."""

import argparse
from pathlib import Path

from matplotlib.figure import Figure

from benchmarks.time_to_target import DATA_CONFIGS, TARGET_NAMES, get_target_loss, parse_rows

LINE_STYLES = {"attack": "-", "fault-free": "--"}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows_path", type=Path)
    parser.add_argument("output_path", type=Path)
    arguments = parser.parse_args()
    figure = Figure(figsize=(11, 6), layout="constrained")
    panels = figure.subplot_mosaic([[f"{dataset}.{name}" for name in TARGET_NAMES] for dataset in sorted(DATA_CONFIGS)])
    for title, panel in panels.items():
        target_loss = get_target_loss(*title.split("."))
        panel.axhline(target_loss, color="gray", linestyle=":")
        panel.set(title=title.replace(".", ", "), ylim=(0.95 * target_loss, 1.4 * target_loss))
    colors, legend_lines = {}, {}
    for row in parse_rows(arguments.rows_path.read_text()):
        if row["promises"] == "kept":
            schedule, title = row["case"].split(".", 1)
            times, losses = zip(*(map(float, point.split(":")) for point in row["curve"].split(",")), strict=True)
            style = colors.setdefault(schedule, f"C{len(colors)}") + LINE_STYLES[row["condition"]]
            (line,) = panels[title].plot(times, losses, style, marker=".", linewidth=0.8)
            legend_lines[f"{schedule}, {row['condition']}"] = line
    for panel in panels.values():
        panel.set_xlim(left=0)
        panel.set_visible(len(panel.lines) > 1)  # The first line is the target.
    figure.supxlabel("Seconds")
    figure.supylabel("Validation loss")
    figure.legend(legend_lines.values(), legend_lines.keys(), loc="outside upper center", ncols=4)
    figure.savefig(arguments.output_path, dpi=80)


if __name__ == "__main__":
    main()
