// How close a query must come, and for how many groups. A link or a saved query may name what the menus lack.

import { byId } from './dom.js';

function choose(id, value, label) {
  const menu = byId(id);
  if (![...menu.options].some((option) => option.value === `${value}`)) menu.add(new Option(label, value));
  menu.value = value;
}

/** As a request's `until`. The coordinator says what is wrong with a width. */
export function chosenTarget() {
  const [rule, width] = [byId('until').value, byId('width').value.trim()];
  return width ? [rule, `±${width}`].filter(Boolean).join(', ') : Number(rule) || rule || undefined;
}

/** Which groups and columns must be that close. */
export function deciding() {
  const groups = byId('largest').value;
  const columns = byId('deciding').value.split(',').map((name) => name.trim()).filter(Boolean);
  return groups < 1 ? { largest: 'all', share: Number(groups), columns } : { largest: groups, share: undefined, columns };
}

/** Takes what a request would say. */
export function chooseRule({ until, largest, share, columns }) {
  const rules = `${until ?? ''}`.split(', ');
  const [width, other] = [true, false].map((is) => rules.find((rule) => rule.startsWith('±') === is));
  chooseTarget(other, share ?? largest ?? byId('largest').value, width?.slice(1), columns?.join(', '));
}

export function chooseTarget(until, largest, width, columns) {
  const [share, groups] = [Number(until), Number(largest)];
  if (share > 0 && share < 1) choose('until', share, `± ${Number((100 * share).toPrecision(6))}%`);
  else choose('until', until === 'sign' ? until : '');
  [byId('width').value, byId('deciding').value] = [width ?? '', columns ?? ''];
  if (Number.isSafeInteger(groups) && groups > 0) choose('largest', groups, `${groups} largest groups`);
  else if (groups > 0 && groups < 1) choose('largest', groups, `${Number((100 * groups).toPrecision(6))}% of the groups`);
  else choose('largest', largest === 'all' ? largest : 20);
}
