"""Plots the CSV of the `year` benchmark: plot_year.py YEAR.csv OUTPUT.svg. Needs matplotlib."""

import csv
import sys

from matplotlib import pyplot

SERVER_PARTS = {"index": "index", "key_column": "key columns", "header": "headers", "system_value": "system items"}

with open(sys.argv[1], newline="") as input_file:
    rows = list(csv.DictReader(input_file))
years = [int(row["day"]) / 365 for row in rows]

pyplot.rcParams["svg.fonttype"] = "none"
figure, axes = pyplot.subplots(figsize=(8, 4), layout="constrained")
axes.plot(years, [float(row["device_metadata_percent"]) for row in rows], color="black", label="device")
parts = [[float(row[f"server_{part}_percent"]) for row in rows] for part in SERVER_PARTS]
axes.stackplot(years, parts, labels=[f"server: {label}" for label in SERVER_PARTS.values()], alpha=0.8)
axes.axhline(25, color="gray", linestyle=":", label="target for the server")
axes.set(xlabel="year", ylabel="metadata, % of live state", xlim=(0, years[-1]), title="Metadata of a 50 MB household")
figure.legend(loc="outside right upper")
figure.savefig(sys.argv[2])
