"""Draws the plots of docs/performance.md from the figures below, which the commands stated there printed."""

from pathlib import Path

DOCS = Path(__file__).parent.parent / "docs"
LEFT, WIDTH, ROW = 250, 400, 22


def bars(name, title, target, values):
    """One bar for each value, red where it passes the dashed target."""
    scale, bottom = WIDTH / max(values.values()), 40 + ROW * len(values)
    parts = ['<rect width="100%" height="100%" fill="white"/>', f'<text x="10" y="20" font-weight="bold">{title}</text>']
    for place, (label, value) in enumerate(values.items()):
        y, length, colour = 40 + ROW * place, value * scale, "#c44" if value > target else "#47a"
        parts += [
            f'<text x="{LEFT - 8}" y="{y + 12}" text-anchor="end">{label}</text>',
            f'<rect x="{LEFT}" y="{y}" width="{length:.0f}" height="16" fill="{colour}"/>',
            f'<text x="{LEFT + length + 5:.0f}" y="{y + 12}">{value:.2f}</text>',
        ]
    x = round(LEFT + target * scale)
    parts += [
        f'<path d="M{x} 34V{bottom}" stroke="black" stroke-dasharray="4"/>',
        f'<text x="{x}" y="{bottom + 14}" text-anchor="middle">target</text>',
    ]
    size = f'width="{LEFT + WIDTH + 50}" height="{bottom + 24}"'
    opening = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="13">'
    (DOCS / name).write_text("\n".join([opening, *parts, "</svg>\n"]))


bars(
    "p99.svg",
    "200 analysts: p99 seconds to usable, whole mix",
    2,
    {
        "under faults, 3,187 queries": 1.196,
        "calm and short: run 1": 0.572,
        "run 2": 0.685,
        "run 3": 0.886,
        "the baseline, calm and short: run 1": 11.230,
        "its run 2": 15.157,
        "its run 3": 15.382,
    },
)
bars(
    "cpu-to-exact.svg",
    "CPU to exact, as a multiple of DuckDB's (the worst of three runs)",
    1.5,
    {
        "margin_per_lane": 12.499 / 52.395,
        "revenue_by_month": 1.504 / 1.827,
        "margin_share_by_region": 5.768 / 51.130,
        "one_lane_spot_or_contract": 0.686 / 2.288,
        "top_carriers": 1.994 / 0.948,
        "price_against_market": 8.193 / 6.950,
        "one_carriers_market": 1.189 / 2.205,
    },
)
