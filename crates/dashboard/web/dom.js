/** Builds elements. A string child always becomes a text node, so no text is ever parsed as HTML. */

/** @typedef {Node | string} Child */
/**
 * @template Row
 * @typedef {[title: string, className: string, renderCell: (row: Row) => Child | Child[]]} Column
 */

/** @type {Record<string, string>} */
const SEVERITIES = {
  ready: "good",
  healthy: "good",
  running: "good",
  complete: "good",
  completed: "good",
  passed: "good",
  upgraded: "good",
  planning: "active",
  soaking: "active",
  upgrading: "active",
  rejecting: "active",
  sweeping: "active",
  unreachable: "bad",
  unavailable: "bad",
  failed: "bad",
  halted: "bad",
  "more failures": "bad",
  slower: "bad",
  pending: "muted",
  "no baseline": "muted",
  terminated: "muted",
};

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {...Child} children
 */
export function createElement(tag, properties = {}, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, properties);
  element.append(...children);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {string} className
 * @param {...Child} children
 */
export function createBlock(className, ...children) {
  return createElement("div", { className }, ...children);
}

/**
 * @param {string} className
 * @param {...Child} children
 */
export function createSpan(className, ...children) {
  return createElement("span", { className }, ...children);
}

/** @param {string} state */
export function createBadge(state) {
  return createSpan(`badge ${SEVERITIES[state] ?? "warning"}`, state);
}

/**
 * @param {string} component
 * @param {string | null} [name]
 */
export function createComponentLink(component, name) {
  return createElement("a", { href: `#/components/${component}` }, name ?? component);
}

/** @param {number} shard */
export function createShardLink(shard) {
  return createElement("a", { href: `#/components?shard=${shard}&order=load` }, String(shard));
}

/**
 * @param {string} title
 * @param {...Child} children
 */
export function createPanel(title, ...children) {
  const heading = createElement("h2", {}, title);
  return createElement("section", { className: "panel", ariaLabel: title }, heading, ...children);
}

/** @param {[title: string, value: string, severity?: string, href?: string][]} figures */
export function createTiles(figures) {
  const tiles = figures.map(([title, value, severity = "", href]) => {
    const children = [createBlock("muted", title), createBlock(`figure ${severity}`, value)];
    return href
      ? createElement("a", { className: "panel tile", href }, ...children)
      : createBlock("panel tile", ...children);
  });
  return createBlock("tiles", ...tiles);
}

/**
 * @template Row
 * @param {Row[]} rows
 * @param {Column<Row>[]} columns
 */
export function createTable(rows, columns) {
  if (rows.length === 0) return createBlock("empty", "None");
  const titles = columns.map(([title, className]) => createElement("th", { className }, title));
  const bodyRows = rows.map((row) => {
    const cells = columns.map(([, className, renderCell]) =>
      createElement("td", { className }, ...[renderCell(row)].flat()),
    );
    return createElement("tr", {}, ...cells);
  });
  const head = createElement("thead", {}, createElement("tr", {}, ...titles));
  return createBlock("scroll", createElement("table", {}, head, createElement("tbody", {}, ...bodyRows)));
}

/**
 * Makes the children of `parent` equal to `children`. Unchanged nodes stay, so a refresh keeps
 * scroll positions, focus and selected text. Event listeners are not compared.
 * @param {Node} parent
 * @param {Node[]} children
 */
export function updateChildren(parent, children) {
  const currentChildren = [...parent.childNodes];
  children.forEach((child, index) => {
    const current = currentChildren[index];
    if (!current) {
      parent.appendChild(child);
    } else if (!current.isEqualNode(child)) {
      const hasSameTag = current.cloneNode().isEqualNode(child.cloneNode());
      if (hasSameTag) updateChildren(current, [...child.childNodes]);
      else current.replaceWith(child);
    }
  });
  currentChildren.slice(children.length).forEach((child) => child.remove());
}
