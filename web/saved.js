// Queries that are saved under a name, in the cluster: for oneself, or for a group.

import * as api from './api.js';
import { byId, element, visible } from './dom.js';

export class Saved {
  /** The one that was last opened, which saving offers to replace. */
  opened = null;

  constructor(editor, toast) {
    Object.assign(this, { editor, toast });
    byId('save').onclick = () => this.ask();
    byId('saving').onclose = ({ target }) => target.returnValue === 'save' && this.save();
  }

  async draw(me) {
    this.me = me;
    const queries = await api.saved();
    byId('saved').replaceChildren(...queries.map((query) => this.entry(query)));
    if (!queries.length) byId('saved').append('None yet.');
  }

  entry(query) {
    const isMine = query.owner === this.me.name;
    const whose = isMine ? ({ public: 'everybody' }[query.team] ?? query.team ?? '') : query.owner;
    const open = () => {
      [this.editor.text, byId('until').value, this.opened] = [query.sql, query.until ?? '', query];
    };
    const remove = () => this.attempt(api.unsave(query.name), `Deleted ${query.name}.`);
    return element(
      'div',
      {},
      element(
        'button',
        { title: query.sql, onclick: open },
        element('small', {}, visible(whose)),
        visible(query.name),
      ),
      isMine
        ? element('button', { ariaLabel: `Delete ${query.name}`, title: 'Delete', onclick: remove }, '×')
        : '',
    );
  }

  ask() {
    const teams = [
      ['', 'Only me'],
      ...this.me.groups.map((group) => [group, group]),
      ['public', 'Everybody'],
    ];
    byId('team').replaceChildren(...teams.map(([value, text]) => element('option', { value }, text)));
    const own = this.opened?.owner === this.me.name ? this.opened : {};
    [byId('query-name').value, byId('team').value] = [own.name ?? '', own.team ?? ''];
    byId('saving').returnValue = '';
    byId('saving').showModal();
  }

  save() {
    const [name, team] = [byId('query-name').value.trim(), byId('team').value || null];
    const query = { sql: this.editor.text, until: Number(byId('until').value) || null, team };
    this.opened = { ...query, name, owner: this.me.name };
    return this.attempt(api.save(name, query), `Saved as ${name}.`);
  }

  async attempt(change, success) {
    this.toast(await change.then(() => success).catch(({ message }) => message));
    await this.draw(this.me);
  }
}
