#!/usr/bin/env python3
"""Plots each second's p99 for some reports, as one SVG: plot.py 'TITLE=a.json,b.json' ... > plot.svg"""

import json
import math
import sys
from pathlib import Path
from xml.sax.saxutils import escape

COLOURS = ["#2b6cb0", "#d9822b", "#2f855a", "#9b2c6f", "#718096"]
WIDTH, HEIGHT, LEFT, TOP, PLOT_W, PLOT_H = 470, 250, 50, 34, 400, 150
LOW_MS, HIGH_MS = 80, 4000


def height_of(ms):
    """A failure is infinitely slow, and is drawn at the top."""
    ms = HIGH_MS if ms is None else min(max(ms, LOW_MS), HIGH_MS)
    return TOP + PLOT_H * (1 - math.log(ms / LOW_MS) / math.log(HIGH_MS / LOW_MS))


def panel(title, files):
    runs = [json.loads(file.read_text())["series"] for file in files]
    seconds = max(len(series) for series in runs)
    across = lambda second: LEFT + PLOT_W * second / seconds
    yield f'<text x="{LEFT}" y="22" font-weight="bold" font-size="13">{escape(title)}</text>'
    for ms in (100, 200, 500, 1000, 2000):
        yield f'<path d="M{LEFT} {height_of(ms):.0f}h{PLOT_W}" stroke="#dde"/>'
        yield f'<text x="{LEFT - 5}" y="{height_of(ms) + 4:.0f}" text-anchor="end">{ms}</text>'
    for second in range(0, seconds + 1, 20 if seconds < 200 else 60):
        yield f'<text x="{across(second):.0f}" y="{TOP + PLOT_H + 14}" text-anchor="middle">{second} s</text>'
    for at, (file, series, colour) in enumerate(zip(files, runs, COLOURS)):
        points = " ".join(f'{across(one["second"]):.0f},{height_of(one["p99_ms"]):.1f}' for one in series)
        yield f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="1.4"/>'
        x, y = LEFT + at % 3 * 135, TOP + PLOT_H + 32 + at // 3 * 14
        yield f'<text x="{x}" y="{y}" fill="{colour}">{escape(file.stem)}</text>'


def main():
    panels = [word.split("=") for word in sys.argv[1:]]
    size = f"{2 * WIDTH} {HEIGHT * math.ceil(len(panels) / 2)}"
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {size}" font-family="sans-serif" font-size="11">')
    print('<rect width="100%" height="100%" fill="#fff"/>')
    for at, (title, files) in enumerate(panels):
        print(f'<g transform="translate({at % 2 * WIDTH} {at // 2 * HEIGHT})">')
        print(*panel(title, [Path(file) for file in files.split(",")]), "</g>", sep="\n")
    print("</svg>")


if __name__ == "__main__":
    main()
