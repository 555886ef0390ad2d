// What a query's updates have been, which no single update tells: the course of its estimates, and its pace.

import { isEstimate } from './digits.js';

const MOMENTS = 200;
/** The past is kept for this many of the first rows, and for the one that is being followed. */
const ROWS_KEPT = 1000;

export class Trail {
  /** The columns that have held estimates. The others tell rows apart. */
  measures = new Set();
  moments = [];
  /** The cell that the plot follows: a row's key and a column. */
  followed = null;
  last = null;

  keyOf(row) {
    return JSON.stringify(row.filter((_, at) => !this.measures.has(at)));
  }

  add(update, ms) {
    update.rows[0]?.forEach((cell, at) => isEstimate(cell) && this.measures.add(at));
    this.last = update;
    const rows = new Map(update.rows.slice(0, ROWS_KEPT).map((row) => [this.keyOf(row), row]));
    if (this.followed && !rows.has(this.followed.key))
      rows.set(this.followed.key, update.rows[this.followedRow()]);
    this.moments.push({ ms, rows, read: Math.min(1, ...Object.values(update.inputs)) });
    if (this.moments.length > MOMENTS) this.moments = this.moments.filter((_, at) => at % 2 === 0);
  }

  /** The first row is followed until the analyst picks one. */
  followedRow() {
    return this.followed ? this.last.rows.findIndex((row) => this.keyOf(row) === this.followed.key) : 0;
  }

  followedColumn() {
    return this.followed?.column ?? Math.min(...this.measures, this.last.columns.length - 1);
  }

  follow(row, column) {
    this.followed = { key: this.keyOf(this.last.rows[row]), column };
    this.moments.at(-1).rows.set(this.followed.key, this.last.rows[row]);
  }

  /** One cell at each moment that had it. */
  course(row, column) {
    const key = this.keyOf(row);
    return this.moments.flatMap(({ ms, rows }) =>
      rows.get(key) ? [{ ms, cell: rows.get(key)[column] }] : [],
    );
  }

  /** At the pace of the later half of the query so far, or null while that is unknown. */
  msToExact() {
    const [earlier, now] = [this.moments[(this.moments.length - 1) >> 1], this.moments.at(-1)];
    return now.read > earlier.read
      ? ((1 - now.read) * (now.ms - earlier.ms)) / (now.read - earlier.read)
      : null;
  }
}
