// Text from the job enters the document only as text nodes and attribute values, never as markup.

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 30000;
const TOKEN = new URLSearchParams(location.search).get("token");
const SITE_COLORS = ["#3b7dd8", "#e8962e", "#22a699", "#9a6fd0", "#8aa832", "#d76aa6", "#8c6d52", "#6b7f94"];
const SIZE_UNITS = ["B", "kB", "MB", "GB", "TB"];

const getElement = (id) => document.getElementById(id);
const getSiteColor = (index) => SITE_COLORS[index % SITE_COLORS.length];

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function createHtml(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

function createSvg(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// Leaves equal text in place, so that a selection survives the refresh.
function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

function setNotice(id, text) {
  setText(id, text);
  getElement(id).hidden = !text;
}

function createSwatch(index) {
  const swatch = createHtml("span", { class: "swatch" });
  swatch.style.background = getSiteColor(index);
  return swatch;
}

function formatNumber(value = 0) {
  return value.toLocaleString("en-US", value < 100 ? { maximumSignificantDigits: 3 } : { maximumFractionDigits: 0 });
}

const formatQuantity = (count = 0, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;

function formatSize(size = 0) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(size, 1)) / 3), SIZE_UNITS.length - 1);
  return `${formatNumber(size / 1000 ** exponent)} ${SIZE_UNITS[exponent]}`;
}

function formatDuration(seconds) {
  if (seconds < 1) return `${formatNumber(seconds * 1000)} ms`;
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  const total = Math.round(seconds);
  if (total < 60) return `${total} s`;
  if (total < 3600) return `${Math.floor(total / 60)} min ${total % 60} s`;
  if (total < 86400) return `${Math.floor(total / 3600)} h ${Math.floor(total / 60) % 60} min`;
  return `${formatNumber(Math.floor(total / 86400))} d ${Math.floor(total / 3600) % 24} h`;
}

function renderProgress(status) {
  const getPercentage = (count) => (100 * count) / Math.max(status.unit_count, 1);
  const percentage = Math.floor(getPercentage(status.saved_count));
  const isMpi = status.mode === "mpi";
  document.title = `${isMpi ? "" : `${percentage}% `}${status.state} · metacomm`;
  getElement("state").className = `badge ${status.state}`;
  getElement("failed").className = status.failed_count > 0 ? "failed" : "";
  const texts = {
    state: status.state,
    directory: status.output_directory,
    saved: formatNumber(status.saved_count),
    total: `of ${formatNumber(status.unit_count)} (${percentage}%, ${formatSize(status.saved_bytes)})`,
    rate: formatNumber(status.rate),
    eta: status.state === "running" && status.eta_seconds !== null ? formatDuration(status.eta_seconds) : "–",
    failed: formatNumber(status.failed_count),
    deaths: formatNumber(status.worker_death_count),
    reissues: formatNumber(status.reissue_count),
    duplicates: formatNumber(status.duplicate_count),
  };
  for (const [id, text] of Object.entries(texts)) setText(id, text);
  const defaultMessage = isMpi ? "This is an MPI job. Only an ensemble reports units, rates and links." : "";
  setNotice("message", (status.message !== status.state && status.message) || defaultMessage);
  document.querySelector("main").hidden = isMpi;
  getElement("bar").ariaValueNow = Math.floor(getPercentage(status.saved_count + status.failed_count));
  getElement("saved-bar").style.width = `${getPercentage(status.saved_count)}%`;
  getElement("failed-bar").style.width = `${getPercentage(status.failed_count)}%`;
}

function describeSiteState(site) {
  return site.state === "unreachable" ? `unreachable for ${formatDuration(site.last_contact_seconds)}` : site.state;
}

function createSiteNode(site, index, isMaster, { x, y }) {
  const name = site.name.length > 16 ? `${site.name.slice(0, 15)}…` : site.name;
  const role = [isMaster && "master", !site.abi.includes("=") && site.abi].filter(Boolean).join(" · ");
  const activity = site.state === "stopped"
    ? `${formatNumber(site.saved_count)} saved`
    : `${formatQuantity(site.worker_count, "worker")} · ${formatNumber(site.rate)}/s`;
  return createSvg(
    "g",
    { class: `site ${site.state}`, "data-name": site.name, transform: `translate(${x} ${y})` },
    createSvg("title", {}, site.name),
    createSvg("rect", { x: -88, y: -48, width: 176, height: 96, rx: 10 }),
    createSvg("text", { class: "name", y: -23 }, createSvg("tspan", { fill: getSiteColor(index) }, "● "), name),
    createSvg("text", { y: -4 }, role),
    createSvg("text", { y: 15 }, activity),
    createSvg("text", { class: "state", y: 35 }, describeSiteState(site)),
  );
}

function createLinkEdge(link, [start, end], isCrowded) {
  const label = link.state === "up" ? `${formatDuration(link.round_trip_seconds)} RTT` : link.state;
  const edge = createSvg(
    "g",
    { class: `link ${link.state}`, "data-sites": link.sites.join(" ") },
    createSvg("title", {}, `${link.sites.join(" – ")}: ${label}`),
    createSvg("line", { x1: start.x, y1: start.y, x2: end.x, y2: end.y }),
  );
  if (link.state === "unknown" || (isCrowded && link.state === "up")) return edge;
  // The midpoints of a circle's diameters coincide.
  const fraction = isCrowded ? 0.42 : 0.5;
  const [x, y] = ["x", "y"].map((axis) => start[axis] + fraction * (end[axis] - start[axis]));
  const width = 7.4 * label.length + 20;
  edge.append(
    createSvg("rect", { x: x - width / 2, y: y - 12, width, height: 24, rx: 12 }),
    createSvg("text", { x, y: y + 4.5 }, label),
  );
  return edge;
}

// The sites lie on an ellipse, with the master's at the top.
function renderDiagram({ sites, links, master_site: masterSite }) {
  const masterIndex = sites.findIndex((site) => site.name === masterSite);
  const radius = sites.length === 1 ? 0 : Math.max(sites.length === 2 ? 130 : 180, 42 * sites.length);
  const positions = new Map(sites.map((site, index) => {
    const angle = (2 * Math.PI * (index - masterIndex)) / sites.length;
    return [site.name, { x: -radius * Math.sin(angle), y: -0.85 * radius * Math.cos(angle) }];
  }));
  const [xs, ys] = ["x", "y"].map((axis) => [...positions.values()].map((position) => position[axis]));
  const halfWidth = Math.max(Math.max(...xs) + 92, 240);
  const top = Math.min(...ys) - 54;
  getElement("diagram").setAttribute("viewBox", `${-halfWidth} ${top} ${2 * halfWidth} ${Math.max(...ys) + 54 - top}`);
  getElement("diagram").replaceChildren(
    ...links
      .toSorted((left, right) => (right.state === "up") - (left.state === "up"))
      .map((link) => createLinkEdge(link, link.sites.map((name) => positions.get(name)), links.length > 4)),
    ...sites.map((site, index) => createSiteNode(site, index, index === masterIndex, positions.get(site.name))),
  );
}

// Returns the lowest of 1, 2 and 5 times a power of ten that is at least `minimum`.
function roundUpStep(minimum) {
  const power = 10 ** Math.floor(Math.log10(minimum));
  return power * [1, 2, 5, 10].find((factor) => factor * power >= minimum);
}

function formatSampleTime(time, spanSeconds) {
  const options = { hour: "2-digit", minute: "2-digit", hourCycle: "h23" };
  if (spanSeconds < 1800) options.second = "2-digit";
  if (Date.now() / 1000 - time > 86400) Object.assign(options, { month: "short", day: "numeric" });
  return new Date(time * 1000).toLocaleString("en-US", options);
}

// Draws the sites' values of `key` as stacked areas. Samples are equidistant, so a stop of the job leaves no gap.
function renderChart(id, samples, names, key, formatValue, emptyMaximum) {
  const chart = getElement(id);
  const [left, right, top, bottom] = [58, chart.clientWidth - 2, 10, chart.clientHeight - 22];
  if (samples.length < 2) {
    chart.replaceChildren(createSvg("text", { x: left, y: bottom / 2 }, "No history has been recorded yet."));
    return;
  }
  const levels = [samples.map(() => 0)];
  for (const name of names) {
    levels.push(levels.at(-1).map((base, index) => base + (samples[index].sites[name]?.[key] ?? 0)));
  }
  const maximum = Math.max(...levels.at(-1)) || emptyMaximum;
  const step = roundUpStep(maximum / 4);
  const stepCount = Math.ceil(maximum / step);
  const getX = (index) => left + ((right - left) * Math.min(Math.max(index, 0), samples.length - 1)) / (samples.length - 1);
  const getY = (value) => bottom - ((bottom - top) * value) / (step * stepCount);
  const shapes = [];

  const isCut = samples.map((sample) => Object.values(sample.sites).some((site) => site.is_unreachable));
  for (let first = isCut.indexOf(true); first >= 0; ) {
    const end = [...isCut, false].indexOf(false, first);
    const x = getX(first - 0.5);
    shapes.push(createSvg("rect", { class: "cut", x, y: top, width: getX(end - 0.5) - x, height: bottom - top }));
    first = isCut.indexOf(true, end);
  }
  for (let index = 0; index <= stepCount; ++index) {
    const y = getY(index * step);
    shapes.push(
      createSvg("line", { class: "grid", x1: left, x2: right, y1: y, y2: y }),
      createSvg("text", { x: left - 8, y: y + 4, "text-anchor": "end" }, formatValue(index * step)),
    );
  }
  const listPoints = (level) => level.map((value, index) => `${getX(index).toFixed(1)},${getY(value).toFixed(1)}`);
  names.forEach((name, index) => {
    const points = [...listPoints(levels[index + 1]), ...listPoints(levels[index]).reverse()].join(" ");
    shapes.push(createSvg("polygon", { class: "area", fill: getSiteColor(index), points }, createSvg("title", {}, name)));
  });
  const intervalCount = Math.min(Math.max(Math.floor((right - left) / 150), 1), samples.length - 1);
  for (let tick = 0; tick <= intervalCount; ++tick) {
    const index = Math.round((tick * (samples.length - 1)) / intervalCount);
    const anchor = tick === 0 ? "start" : tick === intervalCount ? "end" : "middle";
    const label = formatSampleTime(samples[index].time, samples.at(-1).time - samples[0].time);
    shapes.push(createSvg("text", { x: getX(index), y: bottom + 17, "text-anchor": anchor }, label));
  }
  chart.replaceChildren(...shapes);
}

function renderHistory({ sites }, { samples }) {
  const names = sites.map((site) => site.name);
  renderChart("rate-chart", samples, names, "rate", formatNumber, 1);
  renderChart("backlog-chart", samples, names, "backlog_bytes", formatSize, 1000);
  getElement("legend").replaceChildren(
    ...names.map((name, index) => createHtml("span", {}, createSwatch(index), name)),
    createHtml("span", {}, createHtml("span", { class: "swatch cut" }), "site unreachable"),
  );
}

function renderSiteTable(status) {
  getElement("sites").replaceChildren(...status.sites.map((site, index) => {
    const cells = [
      createHtml("span", {}, createSwatch(index), site.name),
      createHtml("span", { class: `badge ${site.state}` }, site.state),
      ...["worker_count", "running_count", "queued_count", "saved_count", "rate"].map((key) => formatNumber(site[key])),
      site.mean_unit_seconds ? formatDuration(site.mean_unit_seconds) : "–",
      formatSize(site.backlog_bytes),
    ];
    return createHtml("tr", {}, ...cells.map((cell) => createHtml("td", {}, cell)));
  }));
  const formatHosts = (hosts = []) => hosts.join(", ") || "none";
  setText(
    "hosts",
    `Quarantined hosts: ${formatHosts(status.quarantined_hosts)} · Excluded hosts: ${formatHosts(status.excluded_hosts)}` +
      ` · Conversions refused: ${formatNumber(status.conversion_refusal_count)}`,
  );
}

let renderedFailures = "";

function renderFailures({ groups, group_count: groupCount }) {
  setText(
    "failure-note",
    groupCount === 0 ? "none"
      : groupCount === groups.length ? "grouped by message"
      : `the ${groups.length} largest of ${formatNumber(groupCount)} groups; “metacomm failures --json” lists all`,
  );
  if (renderedFailures === JSON.stringify(groups)) return;
  renderedFailures = JSON.stringify(groups);
  const openUnits = new Set([...document.querySelectorAll("details[open]")].map((details) => details.dataset.unit));
  getElement("failures").replaceChildren(...groups.map((group) => {
    const otherCount = group.host_count - group.hosts.length;
    const hosts = group.hosts.join(", ") + (otherCount > 0 ? ` and ${otherCount} more` : "");
    const details = createHtml(
      "details",
      { "data-unit": group.unit_id },
      createHtml("summary", {}, createHtml("b", {}, formatQuantity(group.count, "unit")), " ", group.message.split("\n")[0]),
      createHtml("p", { class: "detail" }, `Units: ${group.units}${hosts && ` · Last attempts on: ${hosts}`}`),
      createHtml("pre", {}, `Unit ${group.unit_id}: ${group.message}`),
    );
    details.open = openUnits.has(details.dataset.unit);
    return details;
  }));
}

async function fetchJson(path) {
  const response = await fetch(path, { headers: { Authorization: `Bearer ${TOKEN}` }, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

let failedCount = 0;
let isFetchingFailures = false;

// Reading a large log is slow, so the rest of the page does not wait for this.
async function refreshFailures() {
  if (isFetchingFailures) return;
  isFetchingFailures = true;
  try {
    renderFailures(failedCount > 0 ? await fetchJson("failures.json") : { groups: [], group_count: 0 });
  } catch (error) {
    setText("failure-note", `cannot be read: ${error.message}`);
  }
  isFetchingFailures = false;
}

async function refreshPage() {
  let errorText = "";
  try {
    const [status, history] = await Promise.all([fetchJson("status.json"), fetchJson("history.json")]);
    renderProgress(status);
    renderDiagram(status);
    renderHistory(status, history);
    renderSiteTable(status);
    failedCount = status.failed_count;
    refreshFailures();
  } catch (error) {
    errorText = `This page is out of date, because the status cannot be read: ${error.message}`;
  }
  setNotice("connection-error", errorText);
  document.querySelector("main").classList.toggle("stale", errorText !== "");
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

getElement("metrics").search = location.search;
refreshPage();
