// Text from the job enters the document only as text nodes and attribute values, never as markup.

const REQUEST_TIMEOUT_MS = 30000;
const TOKEN = new URLSearchParams(location.search).get("token");
const SITE_COLORS = ["#3b7dd8", "#e8962e", "#22a699", "#9a6fd0", "#8aa832", "#d76aa6", "#8c6d52", "#6b7f94"];

export const getElement = (id) => document.getElementById(id);
export const getSiteColor = (index) => SITE_COLORS[index % SITE_COLORS.length];

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createHtml(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvg(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// Leaves equal text in place, so that a selection survives the refresh.
export function replaceText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

export const setText = (id, text) => replaceText(getElement(id), text);

export function setNotice(id, text) {
  setText(id, text);
  getElement(id).hidden = !text;
}

export function createSwatch(index) {
  const swatch = createHtml("span", { class: "swatch" });
  swatch.style.background = getSiteColor(index);
  return swatch;
}

export const createBadge = (state) => createHtml("span", { class: `badge ${state}` }, state);

// Each cell gets its column's heading, which a narrow screen shows beside it.
export function createRow(bodyId, attributes, cells) {
  const headings = getElement(bodyId).parentElement.tHead.rows[0].cells;
  const createCell = (cell, index) => createHtml("td", { "data-label": headings[index].textContent }, cell);
  return createHtml("tr", attributes, ...cells.map(createCell));
}

export async function fetchJson(path) {
  const headers = { Authorization: `Bearer ${TOKEN}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}
