/** A local cluster, and a browser that trusts its first node. */

import { execFile } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import path from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { chromium } from "playwright-core";

const ROOT_DIRECTORY = fileURLToPath(new URL("../../..", import.meta.url));
const TARGET_DIRECTORY = path.resolve(ROOT_DIRECTORY, process.env.CARGO_TARGET_DIR ?? "target");
const BINARY = process.env.VATWORK_BINARY ?? path.join(TARGET_DIRECTORY, "debug/vatwork");

export class TestCluster {
  directory = mkdtempSync(path.join(tmpdir(), "vatwork-dashboard-"));
  url = "";

  async start() {
    const output = await this.run("cluster", "up", "--data-dir", this.directory);
    this.url = output.match(/https:\S+/)[0];
  }

  async stop() {
    await this.run("cluster", "down", "--data-dir", this.directory);
    rmSync(this.directory, { recursive: true });
  }

  /** Runs `vatwork` in the directory of the built modules, and returns its standard output. */
  async run(...commandArguments) {
    const env = { ...process.env, VATWORK_CONFIG: path.join(this.directory, "client.toml") };
    const cwd = path.join(TARGET_DIRECTORY, "components");
    return (await promisify(execFile)(BINARY, commandArguments, { env, cwd })).stdout.trim();
  }

  async call(target, method, methodArguments, ...flags) {
    return JSON.parse(await this.run("call", target, method, JSON.stringify(methodArguments), ...flags));
  }

  signalNode(node, signal) {
    process.kill(Number(this.readFile(`node-${node}/pid`)), signal);
  }

  readFile(name) {
    return readFileSync(path.join(this.directory, name), "utf8");
  }

  getOperatorToken() {
    return this.readFile("client.toml").match(/^token = "(.*)"/m)[1];
  }
}

function findBrowser() {
  const directories = process.env.PATH.split(path.delimiter);
  const names = ["chromium", "chromium-browser", "google-chrome"];
  const candidates = names.flatMap((name) => directories.map((directory) => path.join(directory, name)));
  const browser = process.env.VATWORK_BROWSER ?? candidates.find((candidate) => existsSync(candidate));
  if (!browser) throw new Error("no Chromium is on PATH: install it or set VATWORK_BROWSER");
  return browser;
}

export function launchBrowser(cluster) {
  const { publicKey } = new X509Certificate(cluster.readFile("node-1/node.pem"));
  const keyHash = createHash("sha256").update(publicKey.export({ type: "spki", format: "der" }));
  const args = ["--disable-quic", `--ignore-certificate-errors-spki-list=${keyHash.digest("base64")}`];
  return chromium.launch({ executablePath: findBrowser(), args });
}

export async function signIn(page, url, token) {
  await page.goto(url);
  await page.getByLabel("Operator token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}
