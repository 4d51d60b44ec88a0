// Names come from peers. Every value enters the document as a text node, never as markup.

export const getElement = (id) => document.getElementById(id);

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createElement = (tag, attributes, ...children) =>
  fillElement(document.createElement(tag), attributes, children);

export const createShape = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Unchanged content keeps the user's selection. The child that has the focus stays in the document until it loses it.
export function setContent(id, ...children) {
  const element = getElement(id);
  const updated = fillElement(element.cloneNode(), {}, children);
  if (updated.isEqualNode(element)) return;
  const nodes = [...updated.childNodes];
  const focused = [...element.childNodes].find((child) => child.contains(document.activeElement));
  for (const child of [...element.childNodes]) if (child !== focused) child.remove();
  const focusedIndex = nodes.findIndex((node) => node.isEqualNode(focused ?? null));
  element.prepend(...(focusedIndex < 0 ? nodes : nodes.slice(0, focusedIndex)));
  if (focusedIndex >= 0) element.append(...nodes.slice(focusedIndex + 1));
}

export function setRows(id, rows) {
  const createRow = (cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
  setContent(id, ...(rows.length ? rows : [["None"]]).map(createRow));
}
