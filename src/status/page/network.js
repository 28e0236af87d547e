// The diagram and the table of the links.
import { createBadge, createHtml, createRow, createSvg, getElement, getSiteColor, setText } from "./dom.js";
import { UNKNOWN, formatBitRate, formatDuration, formatQuantity } from "./format.js";

const MAX_DIAGRAM_SITE_COUNT = 8;
const NODE_HEIGHT = 28;
const LINE_HEIGHT = 15;
const CHARACTER_WIDTH = 8.5;
// Without “show all”, a working link that does not end at the master's site is listed only above this rate.
const MIN_LISTED_BYTES_PER_SECOND = 10000;

// Returns one line, or two that are divided after a separator if possible.
function wrapName(name, maxLength) {
  if (name.length <= maxLength) return [name];
  const separatorEnd = name.slice(0, maxLength).search(/[-_. ][^-_. ]*$/) + 1;
  const end = separatorEnd > 0 && name.length - separatorEnd <= maxLength + 2 ? separatorEnd : maxLength;
  const rest = name.slice(end);
  return [name.slice(0, end), rest.length > maxLength + 2 ? `…${rest.slice(-maxLength - 1)}` : rest];
}

function createSiteNode(site, index, { x, y }, lines) {
  const width = CHARACTER_WIDTH * Math.max(lines[0].length + 2, lines.at(-1).length) + 16;
  const height = NODE_HEIGHT + LINE_HEIGHT * (lines.length - 1);
  const getBaseline = (lineIndex) => 4.5 + LINE_HEIGHT * (lineIndex - (lines.length - 1) / 2);
  const dot = createSvg("tspan", { fill: getSiteColor(index) }, "● ");
  return createSvg(
    "g",
    { class: `node ${site.state}`, transform: `translate(${x} ${y})` },
    createSvg("title", {}, `${site.name}: ${site.state}`),
    createSvg("rect", { x: -width / 2, y: -height / 2, width, height, rx: 8 }),
    ...lines.map((line, lineIndex) => createSvg("text", { y: getBaseline(lineIndex) }, lineIndex === 0 ? dot : "", line)),
  );
}

function createLinkEdge(link, [start, end], hasLabel) {
  const edge = createSvg(
    "g",
    { class: `edge ${link.state}` },
    createSvg("title", {}, `${link.sites.join(" – ")}: ${link.state}`),
    createSvg("line", { x1: start.x, y1: start.y, x2: end.x, y2: end.y }),
  );
  if (!hasLabel || link.state === "unknown") return edge;
  const label = link.state === "up" ? formatBitRate(Math.max(...link.bytes_per_second)) : link.state;
  const [x, y] = [(start.x + end.x) / 2, (start.y + end.y) / 2];
  const width = CHARACTER_WIDTH * label.length + 18;
  edge.append(
    createSvg("rect", { x: x - width / 2, y: y - 12, width, height: 24, rx: 12 }),
    createSvg("text", { x, y: y + 4.5 }, label),
  );
  return edge;
}

// The sites lie on an ellipse, with the master's at the top. One unit is one pixel, so text is never scaled.
function renderDiagram({ sites, links, master_site: masterSite }) {
  const diagram = getElement("diagram");
  diagram.toggleAttribute("hidden", sites.length > MAX_DIAGRAM_SITE_COUNT);
  const width = diagram.clientWidth;
  if (width === 0) return;
  const masterIndex = sites.findIndex((site) => site.name === masterSite);
  const maxNodeWidth = Math.min(width * 0.42, 210);
  const names = sites.map((site) => wrapName(site.name, Math.floor((maxNodeWidth - 16) / CHARACTER_WIDTH) - 2));
  const radiusX = Math.min((width - maxNodeWidth) / 2, 190);
  const radiusY = sites.length <= 3 ? 80 : names.some((lines) => lines.length > 1) ? 160 : 125;
  const positions = new Map(sites.map((site, index) => {
    const angle = (2 * Math.PI * (index - masterIndex)) / sites.length;
    return [site.name, { x: width / 2 - radiusX * Math.sin(angle), y: NODE_HEIGHT + radiusY * (1 - Math.cos(angle)) }];
  }));
  diagram.style.height = `${Math.max(...[...positions.values()].map(({ y }) => y)) + NODE_HEIGHT}px`;
  diagram.replaceChildren(
    ...links
      .toSorted((left, right) => (right.state === "up") - (left.state === "up"))
      .map((link) => createLinkEdge(link, link.sites.map((name) => positions.get(name)), sites.length <= 3)),
    ...sites.map((site, index) => createSiteNode(site, index, positions.get(site.name), names[index])),
  );
}

// The first direction is the one that results take, or else the busier one.
function createLinkRow(link, { master_site: masterSite, ended_at: endTime }) {
  const rates = link.bytes_per_second;
  const sender = link.sites.includes(masterSite) ? 1 - link.sites.indexOf(masterSite) : Number(rates[1] > rates[0]);
  const formatKnown = (value, format) => (value === null ? UNKNOWN : format(value));
  return createRow("links", { class: `link ${link.state}`, "data-sites": link.sites.join(" ") }, [
    createHtml("span", { class: "name" }, `${link.sites[sender]} → ${link.sites[1 - sender]}`),
    createBadge(endTime === null ? link.state : "stopped"),
    formatKnown(rates[sender], formatBitRate),
    formatKnown(rates[1 - sender], formatBitRate),
    formatKnown(link.round_trip_seconds, formatDuration),
    formatKnown(link.compression_ratios[sender], (ratio) => `${ratio.toFixed(1)}×`),
  ]);
}

export function renderNetwork(status) {
  const { links, master_site: masterSite } = status;
  getElement("network").hidden = links.length === 0;
  renderDiagram(status);
  const notableLinks = links.filter((link) => links.length <= 3 || link.sites.includes(masterSite) ||
    ["down", "detoured"].includes(link.state) || Math.max(...link.bytes_per_second) > MIN_LISTED_BYTES_PER_SECOND);
  const checkbox = getElement("shows-all-links");
  checkbox.parentElement.hidden = notableLinks.length === links.length;
  setText("other-link-count", `Show ${formatQuantity(links.length - notableLinks.length, "idle link")} between other sites`);
  getElement("links").replaceChildren(...(checkbox.checked ? links : notableLinks).map((link) => createLinkRow(link, status)));
}
