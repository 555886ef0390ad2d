// The SQL editor, which completes the names of the cluster's tables and columns.

import { byId } from './dom.js';
import { basicSetup, closeCompletion, Compartment, EditorView, PostgreSQL, sql } from './vendor/libraries.js';

export class Editor {
  language = new Compartment();
  listeners = [];

  constructor() {
    this.view = new EditorView({
      parent: byId('editor'),
      extensions: [
        basicSetup,
        EditorView.lineWrapping,
        EditorView.contentAttributes.of({ 'aria-label': 'SQL' }),
        this.language.of([]),
        EditorView.updateListener.of(({ docChanged, changes }) => {
          if (!docChanged) return;
          let isAllNew = true;
          changes.iterGaps(() => (isAllNew = false));
          this.listeners.forEach((listener) => listener(isAllNew));
        }),
      ],
    });
  }

  /** The listener is told whether nothing is left of the text before. */
  onChange(listener) {
    this.listeners.push(listener);
  }

  get text() {
    return this.view.state.doc.toString();
  }

  set text(insert) {
    this.view.dispatch({
      changes: { from: 0, to: this.view.state.doc.length, insert },
      selection: { anchor: 0 },
    });
    this.view.focus();
  }

  /** Whether there were completions on offer. */
  dismissCompletions() {
    return closeCompletion(this.view);
  }

  /** Whether Escape has something to close here. */
  takesEscape() {
    const { dom } = this.view;
    return this.dismissCompletions() || (dom.contains(document.activeElement) && Boolean(dom.querySelector('.cm-panel')));
  }

  insert(text) {
    this.view.dispatch(this.view.state.replaceSelection(text));
    this.view.focus();
  }

  /** Selects the word that an error points to, if the editor still has the SQL that failed. */
  markError(sql, message) {
    const [, line, column] = message.match(/line:? (\d+), column:? (\d+)/i) ?? [];
    if (!line || this.text.trimEnd() !== sql) return;
    const before = sql.split('\n').slice(0, line);
    before.push([...before.pop()].slice(0, column - 1).join(''));
    const anchor = before.join('\n').length;
    const head = anchor + this.text.slice(anchor).match(/^([\p{L}\p{N}_.]+|.?)/u)[0].length;
    this.view.dispatch({ selection: { anchor, head }, scrollIntoView: true });
  }

  learn(tables) {
    const schema = Object.fromEntries(
      tables.map(({ name, columns }) => [name, columns.map((column) => column.name)]),
    );
    const { language, support } = sql({ dialect: PostgreSQL, schema, upperCaseKeywords: true });
    // The library offers a column only after its table's name or alias.
    const bare = [...new Set(Object.values(schema).flat())].map((label) => ({ label, type: 'property' }));
    const autocomplete = (context) => {
      const word = context.matchBefore(/[\w.]+/);
      return word && !word.text.includes('.') && !/^\d/.test(word.text)
        ? { from: word.from, options: bare }
        : null;
    };
    this.view.dispatch({
      effects: this.language.reconfigure([language, support, language.data.of({ autocomplete })]),
    });
  }
}
