// How long a query has left. A wrong guess is worse than none, so there is none until its pace is steady.

/** The paces of two stretches in a row may differ by this factor. */
const STEADY = 1.4;
/** Each stretch is at least this share of the time so far, which evens out single rounds. */
const STRETCH = 0.2;

/** `moments` have the time and the `progress` of each update. Null while it is unknown. */
export function msToExact(moments) {
  const read = ({ progress }) => progress ?? 0;
  const gains = moments.filter((moment, at) => at > 0 && read(moment) > read(moments[at - 1]));
  const [now, last] = [moments.at(-1), gains.at(-1)];
  const before = (end) => end && gains.findLast(({ ms }) => ms <= end.ms - STRETCH * last.ms);
  const middle = before(last);
  const first = before(middle);
  if (!first) return null;
  const pace = (from, to) => (to.ms - from.ms) / (read(to) - read(from));
  const [earlier, later] = [pace(first, middle), pace(middle, last)];
  if (Math.max(earlier / later, later / earlier) > STEADY) return null;
  const silence = now.ms - last.ms;
  const left = (1 - read(last)) * pace(first, last) - silence;
  return left > 0 && silence <= last.ms - first.ms ? left : null;
}
