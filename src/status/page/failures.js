// The groups of failed units. The members of a group are fetched when it is opened.
import { createHtml, fetchJson, getElement, replaceText, setText } from "./dom.js";
import { formatNumber, formatQuantity } from "./format.js";

// Adds the next page of the group's members to its table or, with `isRefresh`, updates those of the first page.
// The other rows stay, and so does their scroll position.
async function loadMembers(details, isRefresh = false) {
  const [table, button] = [details.querySelector("table"), details.querySelector("button")];
  const body = table.tBodies[0];
  if (button.disabled) return;
  button.disabled = true;
  try {
    const getUnitId = (row) => Number(row.firstChild.textContent);
    const firstUnit = isRefresh || body.rows.length === 0 ? 0 : getUnitId(body.lastChild) + 1;
    const { stage, unit: groupUnit } = details.dataset;
    const page = await fetchJson(`failed_units.json?stage=${stage}&group=${groupUnit}&first_unit=${firstUnit}`);
    const createCells = (tag, texts) => createHtml("tr", {}, ...texts.map((text) => createHtml(tag, {}, text)));
    table.tHead.replaceChildren(createCells("th", ["Unit", ...page.column_names, "Last host", "Message"]));
    if (isRefresh) {
      const unitIds = new Set(page.units.map(({ unit_id: unitId }) => unitId));
      const lastUnitId = page.remaining_count > 0 ? page.units.at(-1).unit_id : Infinity;
      for (const row of [...body.rows]) if (getUnitId(row) <= lastUnitId && !unitIds.has(getUnitId(row))) row.remove();
    }
    const rows = new Map([...body.rows].map((row) => [getUnitId(row), row]));
    for (const unit of page.units.filter(({ unit_id: unitId }) => !rows.has(unitId))) {
      const nextRow = [...rows].find(([unitId]) => unitId > unit.unit_id)?.[1] ?? null;
      body.insertBefore(createCells("td", [unit.unit_id, ...unit.cells, unit.host, unit.message]), nextRow);
    }
    const remainingCount = isRefresh ? page.units.length + page.remaining_count - body.rows.length : page.remaining_count;
    button.hidden = remainingCount <= 0;
    button.textContent = `Show more (${formatNumber(remainingCount)} left)`;
  } catch (error) {
    button.hidden = false;
    button.textContent = `Try again (${error.message})`;
  }
  button.disabled = false;
}

function createGroup(group) {
  const button = createHtml("button", { hidden: "" });
  const details = createHtml(
    "details",
    { "data-key": group.key, "data-stage": group.stage },
    createHtml("summary", {}, createHtml("b", {}), " ", createHtml("span", {})),
    createHtml("pre", {}),
    createHtml("div", { class: "members" }, createHtml("table", {}, createHtml("thead", {}), createHtml("tbody", {}))),
    button,
  );
  button.addEventListener("click", () => loadMembers(details));
  details.addEventListener("toggle", () => {
    details.querySelector("tbody").replaceChildren();
    if (details.open) loadMembers(details);
  });
  return details;
}

// A group's element is kept, so that it stays open and scrolled while the group grows.
function renderGroups({ groups, group_count: groupCount }) {
  setText(
    "failure-note",
    groupCount === 0 ? "none"
      : groupCount === groups.length ? "grouped by message"
      : `the ${groups.length} largest of ${formatNumber(groupCount)} groups; “metacomm failures --json” lists all`,
  );
  const list = getElement("failures");
  const oldElements = new Map([...list.children].map((details) => [details.dataset.key, details]));
  const elements = groups.map((group) => {
    const details = oldElements.get(group.key) ?? createGroup(group);
    const oldText = details.querySelector("summary").textContent + details.dataset.unit;
    details.dataset.unit = group.unit_id;
    replaceText(details.querySelector("summary b"), formatQuantity(group.count, "unit") + (group.stage && ` of ${group.stage}`));
    replaceText(details.querySelector("summary span"), group.message.split("\n")[0]);
    replaceText(details.querySelector("pre"), `Unit ${group.unit_id}: ${group.message}`);
    const hasOtherTable = (details.dataset.table ?? group.table_sha256) !== group.table_sha256;
    details.dataset.table = group.table_sha256;
    if (hasOtherTable || group.count < details.querySelector("tbody").rows.length) details.dispatchEvent(new Event("toggle"));
    else if (details.open && oldText !== details.querySelector("summary").textContent + group.unit_id) loadMembers(details, true);
    return details;
  });
  if (elements.length !== list.children.length || elements.some((details, index) => details !== list.children[index])) {
    // Moving an element resets its scroll position.
    const positions = [...list.querySelectorAll(".members")].map((box) => [box, box.scrollLeft, box.scrollTop]);
    list.replaceChildren(...elements);
    for (const [box, left, top] of positions) box.scrollTo(left, top);
  }
}

let isFetching = false;

// Reading a large log is slow, so the rest of the page does not wait for this.
export async function refreshFailures(failedCount) {
  if (isFetching) return;
  isFetching = true;
  try {
    renderGroups(failedCount > 0 ? await fetchJson("failures.json") : { groups: [], group_count: 0 });
  } catch (error) {
    setText("failure-note", `cannot be read: ${error.message}`);
  }
  isFetching = false;
}
