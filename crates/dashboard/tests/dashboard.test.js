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

  afterEach(async () => {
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

  test("reports a lost node and the shards that it degrades", async () => {
    await openPage();
    await waitForText(page, /^3 \/ 3$/);
    process.kill(Number(cluster.readFile("node-3/pid")), "SIGKILL");
    await waitForText(getPanel("Nodes"), "unreachable");
    await waitForText(getPanel("Shards"), "node=3 is unreachable");
    await cluster.start();
    await waitForText(page, /^3 \/ 3$/);
  });
});
