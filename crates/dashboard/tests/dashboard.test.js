import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";

import { launchBrowser, signIn, TestCluster } from "./support.js";

const MARKUP = `<img src=x onerror="alert(1)"></td><b>&amp;`;
const TIMEOUT_MS = 120_000;

describe("the dashboard", () => {
  const cluster = new TestCluster();
  let browser, page, faults;

  const openPage = (fragment = "") => signIn(page, cluster.url + fragment, cluster.getOperatorToken());
  const getPanel = (name) => page.getByRole("region", { name });
  const waitForText = (scope, text) => scope.getByText(text).first().waitFor();

  before(async () => {
    await cluster.start();
    await cluster.run("deploy", "counter", "counter_v1.wasm", "--label", "desk=Rates");
    await cluster.run("deploy", "probe", "test_probe.wasm", "--label", `note=${MARKUP}`);
    const hubArguments = { spawner: { $ref: "spawner" }, retry_policy: "naive" };
    await cluster.run("deploy", "hub", "settlement_hub_v1.wasm", JSON.stringify(hubArguments));
    browser = await launchBrowser(cluster);
  });

  after(async () => {
    await browser?.close();
    await cluster.stop();
  });

  beforeEach(async () => {
    [page, faults] = [await browser.newPage(), []];
    page.setDefaultTimeout(TIMEOUT_MS);
    page.on("pageerror", (error) => faults.push(error));
    page.on("request", (request) => {
      if (new URL(request.url()).origin !== new URL(cluster.url).origin) faults.push(request.url());
    });
  });

  afterEach(async (context) => {
    const directory = process.env.VATWORK_SCREENSHOT_DIRECTORY;
    if (directory) await page.screenshot({ path: `${directory}/${context.name}.png`, fullPage: true });
    await page.close();
    assert.deepEqual(faults, []);
  });

  test("shows data only to a valid operator token", async () => {
    const clientToken = await cluster.run("token", "create", "client", "--root", "counter");
    for (const [token, cause] of [
      ["vw_unknown", "unknown or revoked"],
      [clientToken, "requires an operator token"],
    ]) {
      for (const fragment of ["", "#/components", "#/components/c1.1.1"]) {
        await signIn(page, cluster.url + fragment, token);
        await waitForText(page.getByRole("alert"), cause);
        assert.equal(await page.getByRole("main").textContent(), "");
      }
    }
    const report = await cluster.run("token", "create", "viewer", "--operator", "--json");
    await signIn(page, cluster.url, JSON.parse(report).token);
    await getPanel("Nodes").waitFor();
    await cluster.run("token", "revoke", report.match(/"id":(\d+)/)[1]);
    await waitForText(page.getByRole("alert"), "revoked");
  });

  test("searches components and opens one", async () => {
    await openPage("#/components");
    await page.getByRole("link", { name: "hub" }).waitFor();
    await page.getByLabel("Search components").fill("running DESK=rates");
    await waitForText(page, /^1 of \d+ components/);
    await page.getByRole("link", { name: "counter" }).click();
    await waitForText(getPanel("Interface"), "increment(amount: ");
    await waitForText(getPanel("History"), "incarnation 1");
    await page.goBack();
    assert.equal(await page.getByLabel("Search components").inputValue(), "running DESK=rates");
    await page.goto(`${cluster.url}#/components/c1.99.99`);
    await waitForText(page.getByRole("alert"), "component=c1.99.99 does not exist");
  });

  test("names the component with the most failures, and shows its activity", async () => {
    await cluster.run("deploy", "zulu", "counter_v1.wasm");
    await cluster.call("zulu", "increment", { amount: 1 });
    await assert.rejects(cluster.run("call", "zulu", "increment", `{"amount":${2n ** 64n - 1n}}`), /overflow/);
    await openPage("#/components");
    await page.getByLabel("Order").selectOption("Most failures");
    await page.locator("tbody tr:first-child").getByRole("link", { name: "zulu" }).click();
    await waitForText(page, /^Deliveries in \d/);
    await waitForText(page, "CPU time");
  });

  test("keeps labels, log records and reasons as text", async () => {
    await cluster.call("probe", "run", { actions: [{ Log: MARKUP }] });
    await cluster.call("probe", "run", { actions: [MARKUP] }, "--one-way");
    await openPage("#/components");
    await waitForText(page, `note=${MARKUP}`);
    await page.getByRole("link", { name: "probe" }).click();
    await page.getByRole("heading", { name: "probe" }).waitFor();
    await waitForText(getPanel("Latest log records"), MARKUP);
    await waitForText(getPanel("Oldest dead letters"), "<img src=x");
    assert.equal(await page.locator("main img, main b").count(), 0);
    await cluster.run("terminate", "probe", "--reason", MARKUP);
    await waitForText(page, `incarnation 1 · ${MARKUP}`);
  });

  test("plots the latency of calls", async () => {
    await openPage();
    await getPanel("Call latency").waitFor();
    const lines = getPanel("Call latency").locator("path[d^=M]");
    for (const deadline = Date.now() + TIMEOUT_MS; (await lines.count()) < 2;) {
      assert.ok(Date.now() < deadline, "the chart has no p50 and p99 lines");
      await cluster.call("counter", "increment", { amount: 1 });
    }
  });

  test("follows an upgrade's rejections and sweep, and shows a failed upgrade", async () => {
    const createMember = async (method, role, fields) => {
      const module = await cluster.run("upload", `settlement_${role}_v1.wasm`);
      return (await cluster.call("hub", method, { module, ...fields })).id;
    };
    const registry = await createMember("create_registry", "registry", {});
    const contract = await createMember("create_contract", "contract", { registry });
    const account = await createMember("create_account", "escrow", { registry, deposit: { cash: 1, shares: 1 } });
    await cluster.call("hub", "approve_contracts", { account, contracts: [contract] });
    await cluster.call("hub", "issue_permits", { account, count: 100, is_durable: false });
    await openPage();
    await waitForText(getPanel("Upgrades"), "No recent upgrades");

    await cluster.run("upgrade", "hub", "settlement_hub_v2.wasm");
    const upgrades = getPanel("Upgrades").locator(".upgrade");
    await upgrades
      .filter({ hasText: /^hub .*complete.*1 → 2.*Promises rejected1 \/ 1Entries swept(10\d) \/ \1$/ })
      .waitFor();
    await assert.rejects(cluster.run("upgrade", "counter", "test_probe.wasm"));
    await upgrades.filter({ hasText: /^counter .*failed/ }).waitFor();
  });

  test("names an upgraded component that is newer than the cached names", async () => {
    const { summary } = JSON.parse(await cluster.run("inspect", "counter", "--json"));
    await openPage(`#/components/${summary.component}`);
    await page.getByRole("heading", { name: "counter" }).waitFor();
    await page.getByRole("link", { name: "Overview" }).click();
    await cluster.run("deploy", "recent", "counter_v1.wasm");
    await cluster.run("upgrade", "recent", "counter_v1.wasm", "--restart");
    await getPanel("Upgrades").getByRole("link", { name: "recent" }).waitFor();
  });

  test("finds a module by its name or whole hash, and keeps the search in the URL", async () => {
    const { summary, manifest } = JSON.parse(await cluster.run("inspect", "hub", "--json"));
    await openPage("#/components");
    for (const query of [summary.module, manifest.name, summary.component]) {
      await page.getByLabel("Search components").fill("no such component");
      await waitForText(page, /^0 of \d+ components/);
      await page.getByLabel("Search components").fill(query);
      await waitForText(page, /^1 of \d+ components/);
    }
    await page.getByLabel("Order").selectOption("Longest queue");
    await page.reload();
    await page.getByRole("link", { name: "hub" }).click();
    await waitForText(page, new RegExp(`^In shard ${summary.host}, which node \\d leads`));
    await page.goBack();
    await waitForText(page, /^1 of \d+ components/);
    assert.equal(await page.getByLabel("Search components").inputValue(), summary.component);
    assert.equal(await page.getByLabel("Order").inputValue(), "queue");
  });

  test("pages through components, dead letters and log records", async () => {
    const module = await cluster.run("upload", "settlement_registry_v1.wasm");
    await cluster.run("deploy", "verbose", "test_probe.wasm");
    const actions = Array.from({ length: 60 }, (_, index) => ({ Log: `record ${index};` }));
    await cluster.call("verbose", "run", { actions });
    for (let index = 0; index < 55; index++) {
      await Promise.all([
        cluster.run("call", "verbose", `missing_${index}`, "--one-way"),
        cluster.call("hub", "create_registry", { module }),
        cluster.call("hub", "create_registry", { module }),
      ]);
    }
    await openPage("#/components");
    await waitForText(page, "1 to 100 are shown");
    await page.getByRole("link", { name: "Next page" }).click();
    await waitForText(page, /101 to 1\d\d are shown/);
    await page.getByRole("link", { name: "Previous page" }).click();
    await page.getByRole("link", { name: "verbose" }).click();
    await getPanel("Oldest dead letters").getByRole("link", { name: "Next page" }).click();
    await waitForText(getPanel("Oldest dead letters"), "missing_54");
    await getPanel("Latest log records").getByRole("link", { name: "Next page" }).click();
    await waitForText(getPanel("Latest log records"), "record 0;");
    await page.reload();
    await waitForText(getPanel("Oldest dead letters"), "missing_54");
    assert.equal(await getPanel("Latest log records").locator("tbody tr").count(), 10);
  });

  test("leads from the overview to a trap's cause, and counts traps by version", async () => {
    await cluster.run("deploy", "worker", "test_worker_v1.wasm");
    await cluster.call("worker", "process_job", { job: 13 }, "--one-way");
    await openPage();
    await page.getByRole("link", { name: /^Traps [1-9]/ }).waitFor();
    await page.getByRole("link", { name: /^Dead letters [1-9]/ }).waitFor();
    await page.getByRole("link", { name: "Suspended 1" }).click();
    await page.getByRole("link", { name: "worker" }).click();
    await waitForText(getPanel("Recent traps"), "cannot process job=13");
    await cluster.run("upgrade", "worker", "test_worker_v2.wasm");
    await waitForText(page, /^Traps of this version0$/);
    await waitForText(page, /^Traps of earlier versions1$/);
  });

  test("shows each shard's load, components and own dead letters", async () => {
    await cluster.run("deploy", "source", "test_probe.wasm", "--shard", "1");
    const runAction = (action) => cluster.call("source", "run", { actions: [action] }, "--session", "desk");
    const promise = (await runAction({ CreatePromise: 1 })).$ref;
    await runAction({ Reject: 1 });
    await cluster.run("call", promise, "lost_message", "--one-way", "--session", "desk");
    await openPage();
    await waitForText(getPanel("Shards"), /^\d+%$/);
    await getPanel("Shards").getByRole("link", { name: "1", exact: true }).click();
    await waitForText(page, "only shard 1");
    await page.getByLabel("Order").selectOption("Most dead letters");
    await page.getByRole("link", { name: "c1.0.0" }).click();
    await waitForText(getPanel("Oldest dead letters"), "lost_message");
  });

  test("shows a rollout that has halted on a trapping canary, and its rollback", async () => {
    const names = ["job-a", "job-b", "job-c"];
    for (const name of names) {
      await cluster.run("deploy", name, "test_worker_v2.wasm", "--label", "tier=jobs");
      await cluster.call(name, "process_job", { job: 13 });
    }
    const options = [
      "--label",
      "tier=jobs",
      "--stages",
      "1,100%",
      "--soak",
      "1h",
      "--allow-removed-methods",
      "--allow-irreversible",
    ];
    const halt = assert.rejects(cluster.run("rollout", "start", "test_worker_v1.wasm", ...options), /halted/);
    await openPage();
    await getPanel("Rollouts")
      .getByRole("row", { name: /rollout 1 soaking .* 1 \/ 3/ })
      .waitFor();
    for (const name of names) await cluster.call(name, "process_job", { job: 13 }, "--one-way");
    await halt;
    await getPanel("Upgrades")
      .locator(".upgrade")
      .filter({ hasText: /^job-. .*halted.*rollout 1/ })
      .waitFor();
    await getPanel("Rollouts").getByRole("link", { name: "rollout 1" }).click();
    await getPanel("Targets")
      .getByRole("row", { name: /^job-. upgraded .* 1$/ })
      .waitFor();
    assert.equal(await getPanel("Targets").getByText("pending").count(), 2);
    await getPanel("Canaries' methods")
      .getByRole("row", { name: /process_job .* 1 100% 0%/ })
      .waitFor();
    await cluster.run("rollout", "rollback", "1");
    await waitForText(getPanel("Targets"), "no longer runs this version");
    await page.getByRole("link", { name: "Rollouts" }).click();
    await page.getByRole("row", { name: /^rollout 2 completed .* The rollback of rollout 1/ }).waitFor();
  });

  test("warns while its node hangs, names the others, and leaves a gap in the plot", async () => {
    await page.setViewportSize({ width: 1280, height: 300 });
    await openPage();
    await waitForText(page, /^Updated \d s ago/);
    await getPanel("Throughput per second").locator("path.secondary[d*=L]").waitFor({ state: "attached" });
    await getPanel("Nodes").scrollIntoViewIfNeeded();
    cluster.signalNode(1, "SIGSTOP");
    try {
      // The request's own timeout would give a warning without the age.
      await waitForText(page.getByRole("alert"), /^The data below is \d+ s old/);
      assert.deepEqual(await page.getByRole("alert").getByRole("link").allTextContents(), ["node 2", "node 3"]);
      assert.equal((await page.getByRole("alert").boundingBox()).y, 0);
    } finally {
      cluster.signalNode(1, "SIGCONT");
    }
    await page.getByRole("alert").waitFor({ state: "hidden" });
    const line = getPanel("Throughput per second").locator("path.secondary");
    for (const deadline = Date.now() + TIMEOUT_MS; !/L[^M]*M/.test(await line.getAttribute("d"));) {
      assert.ok(Date.now() < deadline, "the line has no gap");
    }
  });

  test("shows no figure that the unavailable shards have not reported", async () => {
    await openPage();
    await waitForText(page, /^Queued events\d+$/);
    for (const node of [2, 3]) cluster.signalNode(node, "SIGSTOP");
    try {
      await waitForText(page, /^Queued events–$/);
      await waitForText(page, /^Messages\/s–$/);
      await waitForText(page, /^Suspended–$/);
      await waitForText(getPanel("Nodes"), /^– of \d+$/);
    } finally {
      for (const node of [2, 3]) cluster.signalNode(node, "SIGCONT");
    }
  });

  test("reports a lost node and the shards that it degrades", async () => {
    await openPage();
    await waitForText(page, /^3 \/ 3$/);
    cluster.signalNode(3, "SIGKILL");
    await waitForText(getPanel("Nodes"), "unreachable");
    await waitForText(getPanel("Shards"), "node=3 is unreachable");
    await cluster.start();
    await waitForText(page, /^3 \/ 3$/);
  });
});
