// Every element is made here, and text only ever becomes a text node, so data cannot turn into markup.

export const byId = (id) => document.getElementById(id);

/** Data with its control characters spelled out. They could hide the rest of a cell, or reverse it. */
export const visible = (text) =>
  text.replace(/[\p{Cc}\u202a-\u202e\u2066-\u2069]/gu, (character) => {
    const code = character.codePointAt(0).toString(16).padStart(4, '0');
    return { '\n': '\\n', '\r': '\\r', '\t': '\\t' }[character] ?? `\\u${code}`;
  });

export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}
