// Sign-in with OpenID Connect, against a real provider on loopback.

import assert from "node:assert/strict";
import { generateKeyPairSync, sign } from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import { after, test } from "node:test";
// @ts-expect-error It has no types.
import Provider from "oidc-provider";
import { Cluster, PORT, convoy, eventually, handsOn, openBrowser, stillOpen } from "./support.js";

const cluster = new Cluster();
const keys = path.join(cluster.folder, "keys");
after(async () => {
  stopProvider();
  await browser.close();
  await cluster.stop();
});
await convoy("keys", "--out", keys);
const host = path.join(keys, "hosts/localhost");
await cluster.up("--nodes", "1", "--port", String(PORT + 34), "--keys", host);
const { url } = cluster.nodes[0];
const admin = fs.readFileSync(path.join(keys, "tokens/admin"), "utf8").trim();
const { browser, page } = await openBrowser();
const { click } = handsOn(page);

const issuer = `http://127.0.0.1:${PORT + 33}`;
const newKey = () => generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey;
const key = newKey();
const client = { client_id: "convoy", client_secret: "hush" };
const staff = new Set(["ana", "ben"]);
const provider = new Provider(issuer, {
  clients: [{ ...client, redirect_uris: [`${url}/`] }],
  jwks: { keys: [{ ...key.export({ format: "jwk" }), kid: "1" }] },
  claims: { email: ["email"], profile: ["groups"] },
  conformIdTokenClaims: false,
  /** @param {unknown} _ @param {string} sub */
  findAccount: (_, sub) => ({
    accountId: sub,
    claims: () => ({ sub, email: `${sub}@firm.example`, groups: staff.has(sub) ? ["room"] : [] }),
  }),
});
// Its pages would fetch a font from the internet.
provider.use(async (/** @type {any} */ context, /** @type {() => Promise<void>} */ next) => {
  await next();
  if (typeof context.body === "string") context.body = context.body.replace(/@import.*?\);/g, "");
});
const server = provider.listen(PORT + 33, "127.0.0.1");
const stopProvider = () => server.close().closeAllConnections();

/** @param {string | null} token @param {string} target @param {unknown} [data] */
const ask = (token, target, method = "GET", data) =>
  page.request.fetch(url + target, { method, data, headers: { authorization: `Bearer ${token}` } });

/** A token as the provider would give it to a program. @param {object} claims */
function jwt(claims, signer = key, alg = "RS256") {
  const iat = Math.floor(Date.now() / 1000);
  const usual = { iss: issuer, aud: "convoy", sub: "robot", iat, exp: iat + 600, groups: ["room"] };
  const parts = [
    { alg, typ: "at+jwt", kid: "1" },
    { ...usual, ...claims },
  ];
  const text = parts.map((it) => Buffer.from(JSON.stringify(it)).toString("base64url")).join(".");
  return `${text}.${alg === "none" ? "" : sign("sha256", Buffer.from(text), signer).toString("base64url")}`;
}

/** @param {string} person */
async function signIn(person) {
  await page.context().clearCookies();
  await page.goto(`${url}/#/log`);
  await click("Use your company account");
  await page.locator("[name=login]").fill(person);
  await page.locator("[name=password]").fill("any");
  await page.getByRole("button", { name: "Sign-in" }).click();
  await page.getByRole("button", { name: "Continue" }).click();
}

test("an admin names the provider, whose secret is shown nowhere", async () => {
  const roles = {
    roles: { room: "dispatch" },
    tenant_claim: "firm",
    tenant_roles: { room: "ingest" },
  };
  const put = async (/** @type {string} */ issuer) =>
    (await ask(admin, "/v1/sign-in", "PUT", { issuer, ...client, ...roles })).status();
  assert.deepEqual([await put(`${issuer}/other`), await put(issuer)], [503, 204]);
  for (const target of ["/v1/sign-in", "/v1/log"]) {
    const text = await (await ask(admin, target)).text();
    assert(text.includes(issuer) && !text.includes("hush"), text);
  }
});

test("the API takes only the provider's own tokens for convoy, while they last", async () => {
  assert.equal((await ask(jwt({}), "/v1/status")).status(), 200);
  assert.equal((await ask(jwt({ firm: "acme" }), "/v1/status")).status(), 403);
  const wrong = [{ aud: "other" }, { iss: `${issuer}/other` }, { exp: 1 }].map((it) => jwt(it));
  for (const token of [...wrong, jwt({}, newKey()), jwt({}, key, "none"), "eyJ"]) {
    assert.equal((await ask(token, "/v1/status")).status(), 401);
  }
});

test("a token holds only from its nbf on, give or take the provider's clock", async () => {
  const now = Math.floor(Date.now() / 1000);
  const answers = [now - 5, now + 5, now + 86_400, "tomorrow"].map(async (nbf) =>
    (await ask(jwt({ nbf }), "/v1/status")).status(),
  );
  assert.deepEqual(await Promise.all(answers), [200, 200, 401, 401]);
});

test("a tenant claim that is null gives nothing", async () => {
  assert.equal((await ask(jwt({ firm: null }), "/v1/whoami")).status(), 403);
});

test("somebody without a role is told so", async () => {
  await signIn("eve");
  await page.getByText("eve@firm.example has no role").waitFor();
});

test("a session outlasts new settings of its provider, and ends when that is removed", async () => {
  const token = await sessionOf("ana");
  const settings = { ...(await (await ask(admin, "/v1/sign-in")).json()), ...client };
  const put = async () => assert((await ask(admin, "/v1/sign-in", "PUT", settings)).ok());
  await put();
  assert.equal((await ask(token, "/v1/whoami")).status(), 200);
  assert((await ask(admin, "/v1/sign-in", "DELETE")).ok());
  await put();
  assert.equal((await ask(token, "/v1/whoami")).status(), 401);
});

/** Signs in, and leaves the page without the session. @param {string} person */
async function sessionOf(person) {
  await signIn(person);
  await page.locator("#user").getByText(`${person}@firm.example`).waitFor();
  const token = await page.evaluate(() => sessionStorage.getItem("token"));
  await page.goto(`${url}/readyz`);
  await page.evaluate(() => sessionStorage.clear());
  return token;
}

test("a session ends when its role loses its scope", async () => {
  const token = await sessionOf("ana");
  const settings = { ...(await (await ask(admin, "/v1/sign-in")).json()), ...client };
  for (const roles of [{ room: "read" }, settings.roles]) {
    assert((await ask(admin, "/v1/sign-in", "PUT", { ...settings, roles })).ok());
    assert.equal((await ask(token, "/v1/whoami")).status(), 401);
  }
});

test("open S3: a session ends when the provider takes the person's role away", async () => {
  const token = await sessionOf("ben");
  staff.delete("ben");
  stillOpen("S3", (await ask(token, "/v1/whoami")).status() === 401);
});

test("a dispatcher signs in, outlasts the provider, is named in the log and signs out", async () => {
  await signIn("ana");
  await page.locator("#user").getByText("ana@firm.example").waitFor();
  assert.equal(page.url(), `${url}/#/log`);
  stopProvider();
  const token = await page.evaluate(() => sessionStorage.getItem("token"));
  assert((await ask(token, "/v1/mutes", "POST", { vehicles: ["a"], duration_s: 60 })).ok());
  assert((await ask(jwt({ firm: "acme" }), "/v1/osmand?id=a&lat=52&lon=13")).ok());
  await page.reload();
  await page.getByRole("row", { name: /ana@firm.example.*mute/i }).waitFor();
  await click("Sign out");
  await eventually("it is revoked", async () => (await ask(token, "/v1/whoami")).status() === 401);
});
