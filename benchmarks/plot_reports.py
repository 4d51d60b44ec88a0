"""Plot validation loss against time. Needs matplotlib.

python benchmarks/plot_reports.py OUTPUT.png PANEL:LABEL:REPORT.json ...
"""

import itertools
import json
import sys
from pathlib import Path

from matplotlib.figure import Figure


def main() -> None:
    output_path, *specifications = sys.argv[1:]
    curves = [specification.split(":", 2) for specification in specifications]
    titles = list(dict.fromkeys(title for title, _, _ in curves))
    labels = list(dict.fromkeys(label for _, label, _ in curves))
    figure = Figure(figsize=(4.2 * len(titles), 3.4), layout="constrained")
    panels = figure.subplot_mosaic([titles])
    for title, label, path in curves:
        report, panel = json.loads(Path(path).read_bytes()), panels[title]
        times = list(itertools.accumulate(report["epoch_durations_seconds"]))
        is_new = label not in panel.get_legend_handles_labels()[1]
        panel.plot(times, report["validation_losses"], f"C{labels.index(label)}", label=label if is_new else None)
        targets = [float(target) for target in report["time_to_target_seconds"]]
        for target in targets:
            panel.axhline(target, color="gray", linestyle=":", linewidth=0.8)
        panel.set(title=title, xlabel="Seconds", ylabel="Validation loss", ylim=(0.93 * targets[-1], 1.4 * targets[0]))
        panel.legend()
    figure.savefig(output_path, dpi=90)


if __name__ == "__main__":
    main()
