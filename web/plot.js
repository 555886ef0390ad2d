// One cell's bounds closing over time. Once the answer is exact, a line shows where it lay all along.

import { isBounded, isEstimate, plain } from './digits.js';
import { byId, visible } from './dom.js';
import { uPlot } from './vendor/libraries.js';

export const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(name);
export const axis = () => ({
  stroke: colour('--soft'),
  grid: { stroke: colour('--wash') },
  ticks: { show: false },
});
export const valueAxis = () => ({
  ...axis(),
  values: (_, ticks) => ticks.map(plain),
  size: (_, labels) => 20 + 7 * Math.max(3, ...(labels ?? []).map((label) => label.length)),
});

/** Keeps whichever chart is in the box as large as the box. */
export function fit(box, chart) {
  new ResizeObserver(() => chart()?.setSize({ width: box.clientWidth, height: box.clientHeight })).observe(
    box,
  );
}

export class Plot {
  constructor() {
    const [estimate, box] = [colour('--estimate'), byId('plot')];
    const line = (stroke, width, dash) => ({ stroke, width, dash, points: { show: false } });
    this.chart = new uPlot(
      {
        width: 400,
        height: 300,
        legend: { show: false },
        cursor: { show: false },
        scales: { x: { time: false } },
        axes: [{ ...axis(), values: (_, ticks) => ticks.map((tick) => `${tick} s`) }, valueAxis()],
        series: [
          {},
          line(`${estimate}66`, 1),
          line(`${estimate}66`, 1),
          line(estimate, 2),
          line(colour('--exact'), 2, [6, 4]),
        ],
        bands: [{ series: [1, 2], fill: `${estimate}22` }],
      },
      [[], [], [], [], []],
      box,
    );
    fit(box, () => this.chart);
  }

  draw(trail) {
    const { columns, state } = trail.last;
    const row = trail.rows[trail.followedRow()];
    byId('figure').hidden = !trail.measures.size;
    if (!trail.measures.size) return;
    if (!row) return this.show('No row is picked', []);
    const column = trail.measures.has(trail.followedColumn())
      ? trail.followedColumn()
      : Math.min(...trail.measures);
    const keys = columns.flatMap(({ name }, at) =>
      trail.keys.includes(at) ? [`${name} = ${row[at] ?? 'NULL'}`] : [],
    );

    // An estimate without bounds may be wild, and would only stretch the scale.
    const course = trail
      .course(row, column)
      .filter(({ cell }) => isBounded(cell) || (cell !== null && !isEstimate(cell)));
    const caption = `${columns[column].name}${keys.length ? ` where ${keys.join(', ')}` : ''}`;
    this.show(caption, course, state === 'exact' ? Number(row[column]) : null);
  }

  show(caption, course, exact) {
    byId('caption').textContent = visible(caption);
    byId('plot').classList.toggle('empty', course.length < 2);
    const part = (name) => course.map(({ cell }) => (isEstimate(cell) ? cell[name] : Number(cell)));
    const times = course.map(({ ms }) => ms / 1000);
    this.chart.setData([times, part('high'), part('low'), part('value'), course.map(() => exact)]);
  }
}
