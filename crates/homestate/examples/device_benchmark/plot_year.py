"""Plots the CSVs of both `year` benchmarks: plot_year.py DEVICE.csv SERVER.csv OUTPUT.svg. Needs matplotlib."""

import csv
import sys

from matplotlib import pyplot

pyplot.rcParams["svg.fonttype"] = "none"
figure, axes = pyplot.subplots(figsize=(7, 3.5), layout="constrained")
for label, path in zip(["device", "server"], sys.argv[1:3], strict=False):
    with open(path, newline="") as input_file:
        rows = [row for row in csv.DictReader(input_file) if int(row["day"]) <= 365]
    axes.plot([int(row["day"]) for row in rows], [float(row["metadata_percent"]) for row in rows], label=label)
axes.axhline(20, color="gray", linestyle=":", label="target for the server")
axes.set(xlabel="day", ylabel="metadata, % of live state", ylim=(0, None), title="Metadata of a 50 MB household")
axes.legend()
figure.savefig(sys.argv[3])
