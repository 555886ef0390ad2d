// Making a private table of a spreadsheet, or of any other file that a load can read.

import * as api from './api.js';
import { count } from './digits.js';
import { byId, visible } from './dom.js';

const nameFor = (file) =>
  file.name
    .replace(/\.[^.]*$/, '')
    .toLowerCase()
    .replace(/[^\p{L}\p{N}]+/gu, '_')
    // SQL would need quotes around such a name.
    .replace(/^(?=\p{N})/u, 't_');

/** Names and values, of flags as a message spells them: `--totals skip --type Unit price=DOUBLE --null "n/a"`. */
function flagsIn(text) {
  const [before, ...flags] = ` ${text}`.split(/\s--(?=[a-z])/);
  if (before.trim()) throw new Error('Write each flag as the message does, such as --totals skip.');
  return flags.map((flag) => {
    const [, name, value] = flag.trim().match(/^([^\s=]+)[\s=]*(.*)$/);
    return [name, value.replace(/^(["'])(.*)\1$/, '$2')];
  });
}

export function wireUpload(onUploaded) {
  const [dialog, form, outcome] = [byId('uploading'), byId('upload-form'), byId('upload-outcome')];
  const { file, table, sheet, above, flags, send } = form.elements;
  byId('upload').onclick = () => {
    form.reset();
    outcome.textContent = '';
    dialog.showModal();
  };
  byId('upload-close').onclick = () => dialog.close();
  file.onchange = () => (table.value = file.files.length ? nameFor(file.files[0]) : '');
  form.onsubmit = async (event) => {
    event.preventDefault();
    const name = `private.${table.value.trim().toLowerCase()}`;
    [send.disabled, outcome.textContent] = [true, 'Uploading…'];
    try {
      const fields = Object.entries({ sheet: sheet.value.trim(), skip_lines: above.value });
      const reading = [...fields.filter(([, value]) => value), ...flagsIn(flags.value)];
      const { rows, notes } = await api.upload(name, file.files[0], reading);
      outcome.textContent = visible([`${name} has ${count(rows, 'row')}.`, ...notes].join(' '));
      onUploaded();
    } catch ({ message }) {
      outcome.textContent = visible(message);
    }
    send.disabled = false;
  };
}
