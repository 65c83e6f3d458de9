/** The URL's fragment, `#/SECTION/ID?PARAMETERS`, which holds all that a view shows. */

import { createBlock, createElement } from "./dom.js";

export function parseLocation() {
  const [, path, query] = location.hash.match(/^([^?]*)\??(.*)$/) ?? [];
  const [, section = "", id = ""] = path.split("/");
  return { path, section, id, parameters: new URLSearchParams(query) };
}

/**
 * The current fragment with other parameters. An empty value removes its parameter.
 * @param {Record<string, string>} changes
 */
export function formatLocation(changes) {
  const { path, parameters } = parseLocation();
  for (const [name, value] of Object.entries(changes)) {
    if (value) parameters.set(name, value);
    else parameters.delete(name);
  }
  return parameters.size > 0 ? `${path}?${parameters}` : path;
}

/**
 * The current parameters among `names`, for a request.
 * @param {string[]} names
 */
export function selectParameters(names) {
  return new URLSearchParams([...parseLocation().parameters].filter(([name]) => names.includes(name)));
}

/**
 * Links that set the parameter `name`. One whose value is null is left out.
 * @param {string} name
 * @param {[title: string, value: string | null][]} pages
 */
export function createPager(name, pages) {
  const links = pages.flatMap(([title, value]) =>
    value === null ? [] : [createElement("a", { href: formatLocation({ [name]: value }) }, title)],
  );
  return createBlock("pager", ...links);
}

/**
 * A pager for a list whose parameter `offset` counts rows.
 * @param {number} pageLength
 * @param {number} totalCount
 */
export function createOffsetPager(pageLength, totalCount) {
  const offset = getOffset();
  const previousOffset = Math.max(0, offset - pageLength);
  return createPager("offset", [
    ["Previous page", offset > 0 ? String(previousOffset || "") : null],
    ["Next page", offset + pageLength < totalCount ? String(offset + pageLength) : null],
  ]);
}

export function getOffset() {
  return Number(parseLocation().parameters.get("offset"));
}
