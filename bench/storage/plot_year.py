"""Plots the CSV of the `year` benchmark: plot_year.py INPUT.csv OUTPUT.svg. Needs matplotlib."""

import csv
import sys

from matplotlib import pyplot

with open(sys.argv[1], newline="") as input_file:
    rows = list(csv.DictReader(input_file))
days = [int(row["day"]) for row in rows]
pyplot.rcParams["svg.fonttype"] = "none"
figure, axes = pyplot.subplots(figsize=(7, 3.5), layout="constrained")
for column, label in [
    ("metadata_percent", "as stored"),
    ("metadata_percent_with_plain_key_columns", "with key columns counted uncompressed"),
]:
    axes.plot(days, [float(row[column]) for row in rows], label=label)
axes.axhline(20, color="gray", linestyle=":", label="target for the first year")
axes.axvline(365, color="gray", linewidth=0.5)
axes.set(xlabel="day", ylabel="metadata, % of live state", ylim=(0, None), title="Server metadata of a 50 MB household")
axes.legend()
figure.savefig(sys.argv[2])
