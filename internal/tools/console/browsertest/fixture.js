// Starts Chromium and real quire processes on loopback. QUIRE_BINARY names an existing executable.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

/** @import { TestContext } from "node:test" */

const timeoutMs = 60_000;
const chromiumPath = (process.env.PATH ?? "").split(delimiter).map((directory) => join(directory, "chromium")).find(existsSync);

export const testOptions = { skip: !chromiumPath && "chromium is not on PATH" };

/** @param {() => unknown} checkCondition may throw, which counts as false @param {string} description */
export async function waitUntil(checkCondition, description) {
  for (const deadline = Date.now() + timeoutMs; !(await Promise.resolve().then(checkCondition).catch(() => false)); await sleep(100)) {
    assert.ok(Date.now() < deadline, `timed out after ${timeoutMs} ms waiting until ${description}`);
  }
}

/** Returns the address. @param {import("node:http").Server} server */
export async function listenOnLoopback(server) {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
}

export async function findFreeAddress() {
  const server = createServer();
  const address = await listenOnLoopback(server);
  await once(server.close(), "close");
  return address;
}

/** Runs the quire command in a temporary directory, and stops its processes when the test ends. */
export class Workspace {
  directory = mkdtempSync(join(tmpdir(), "quire-console-"));
  #binary = process.env.QUIRE_BINARY ?? join(this.directory, "quire");
  #processOptions = { cwd: this.directory, env: Object.fromEntries(Object.entries(process.env).filter(([name]) => !name.startsWith("QUIRE_"))) };
  /** @type {(() => Promise<unknown>)[]} */
  #stopFunctions = [];

  /** @param {TestContext} t */
  constructor(t) {
    t.after(async () => {
      await Promise.all(this.#stopFunctions.map((stop) => stop()));
      rmSync(this.directory, { recursive: true });
    });
    if (!process.env.QUIRE_BINARY) execFileSync("go", ["build", "-o", this.#binary, "github.com/palisade-docs/quire/cmd/quire"]);
  }

  /** Returns standard output. @param {string[]} commandArguments @param {string} [input] */
  runCommand(commandArguments, input) {
    return execFileSync(this.#binary, commandArguments, { ...this.#processOptions, input, encoding: "utf8", stdio: "pipe" });
  }

  /** Returns a function that returns the standard output so far, and has the method killProcess. @param {string[]} commandArguments */
  startCommand(commandArguments) {
    const child = spawn(this.#binary, commandArguments, { ...this.#processOptions, stdio: ["ignore", "pipe", "ignore"] });
    const exit = once(child, "exit");
    this.#stopFunctions.push(() => {
      child.kill();
      return exit;
    });
    let output = "";
    child.stdout.on("data", (data) => (output += data));
    return Object.assign(() => output, { killProcess: () => child.kill("SIGKILL") });
  }

  /** @param {string} name */
  readFile(name) {
    return readFileSync(join(this.directory, name), "utf8");
  }
}

/**
 * Returns a function that opens a page. The page's script errors, dialogs and violations of its
 * Content-Security-Policy fail the test that opened it.
 * @param {TestContext} suite
 */
export async function startBrowser(suite) {
  const browser = await chromium.launch({ executablePath: chromiumPath, args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"] });
  suite.after(() => browser.close());
  /** @param {TestContext} t @param {string} url */
  return async (t, url) => {
    // The browser does not have the CA certificate of the test's cluster.
    const page = await browser.newPage({ ignoreHTTPSErrors: true });
    page.setDefaultTimeout(timeoutMs);
    /** @type {string[]} */
    const failures = [];
    page.on("pageerror", (error) => failures.push(String(error)));
    page.on("dialog", (dialog) => failures.push(`dialog ${dialog.message()}`));
    page.on("console", (message) => /Content.Security.Policy|Trusted/.test(message.text()) && failures.push(message.text()));
    t.after(async () => {
      await page.close();
      assert.deepEqual(failures, []);
    });
    await page.goto(url);
    return page;
  };
}

/** Clicks Download and returns the file. @param {import("playwright-core").Page} page */
export async function downloadFile(page) {
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: "Download" }).click()]);
  return { name: download.suggestedFilename(), text: readFileSync(await download.path(), "utf8") };
}
