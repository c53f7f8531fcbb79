import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { EpochChain } from "../src/chain.js";
import { decodeRecord, getEncoding, parseGenesis } from "../src/codec.js";
import { isValidEd25519 } from "../src/digests.js";
import { findEnrolledName, parseEpochs } from "../src/epochs.js";
import { verifyRecord } from "../src/record.js";
import { RuleViolation } from "../src/rules.js";

/** @param {string} name */
function readVectors(name) {
  const directory = fileURLToPath(new URL(`../../test-vectors/${name}`, import.meta.url));
  const genesisFile = join(directory, "genesis.json");
  /** @type {{name: string, broken_rule: string, record: string}[]} */
  const vectors = readFileSync(join(directory, "vectors.jsonl"), "utf8")
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
  return { genesisFile, genesis: parseGenesis(readFileSync(genesisFile, "utf8")), vectors };
}

const generated = readVectors("generated");
const ownEpochs = readVectors("generated/own-epochs");
const shards = readVectors("generated/shards");
const cluster = readVectors("real-receipt");
const epochText = readFileSync(join(generated.genesisFile, "../epochs.json"), "utf8");
const readEpochs = () => parseEpochs(generated.genesis, epochText);

for (const { genesis, vectors } of [
  generated,
  ownEpochs,
  cluster,
  readVectors("real-exclusion"),
  readVectors("generated/epoch-ends"),
  readVectors("generated/upgraded-epoch-ends"),
  shards,
]) {
  const readKnownEpochs = vectors === generated.vectors ? readEpochs : undefined;
  for (const { name, broken_rule, record } of vectors) {
    const file = Buffer.from(record, "base64");
    if (broken_rule === "" || broken_rule === "W4") {
      test(`${name} is accepted${broken_rule && " without a replay"}`, () => {
        const report = verifyRecord(genesis, file, readKnownEpochs);
        assert.equal(report.kind, name.includes("receipt") ? "receipt" : "exclusion");
        assert.equal("execution_replayed" in report, name.includes("execution"));
        assert.ok(!("warning" in report));
      });
    } else {
      test(`${name} breaks ${broken_rule}`, () => {
        assert.throws(() => verifyRecord(genesis, file, readKnownEpochs), { rule: broken_rule });
      });
    }
  }
}

test("a receipt names the request's object, whichever shard signed it", () => {
  for (const { record } of shards.vectors.filter(({ broken_rule }) => broken_rule === "")) {
    const report = verifyRecord(shards.genesis, Buffer.from(record, "base64"));
    assert.equal("object" in report && report.object, 6);
  }
});

test("an epoch file with a record's own epochs does not change its verdict", () => {
  for (const { name, broken_rule, record } of ownEpochs.vectors) {
    if (/^[CEF]/.test(broken_rule)) continue;
    const file = Buffer.from(record, "base64");
    const verifyVector = () =>
      verifyRecord(ownEpochs.genesis, file, () => ({ epochs: decodeRecord(file).epochs }));
    if (["", "W4"].includes(broken_rule)) assert.ok(!("warning" in verifyVector()), name);
    else assert.throws(verifyVector, { rule: broken_rule }, name);
  }
});

test("only a receipt of at most f domains is reported as forgeable", () => {
  for (const { name, broken_rule, record } of generated.vectors) {
    if (!["", "R15"].includes(broken_rule) || !name.includes("receipt")) continue;
    const report = verifyRecord(generated.genesis, Buffer.from(record, "base64"), readEpochs, {
      allowsUnendorsed: true,
    });
    const expected = name === "unendorsed receipt of protocol version 2";
    assert.ok("forgeable_by_group" in report);
    assert.equal(report.forgeable_by_group, expected, name);
    assert.equal("warning" in report, expected, name);
  }
});

const grown = readVectors("generated/grown");
const grownEpochText = readFileSync(join(grown.genesisFile, "../epochs.json"), "utf8");
for (const { genesis, genesisFile, vectors } of [
  grown,
  readVectors("generated/retired"),
  readVectors("generated/readmitted"),
]) {
  const epochFile = parseEpochs(genesis, readFileSync(join(genesisFile, "../epochs.json"), "utf8"));
  for (const { name, broken_rule, record } of vectors) {
    test(`with later epochs, ${name} breaks ${broken_rule || "no rule"}`, () => {
      const verifyVector = (allowsUnendorsed = false) =>
        verifyRecord(genesis, Buffer.from(record, "base64"), () => epochFile, { allowsUnendorsed });
      if (broken_rule === "") return assert.ok(!("warning" in verifyVector()));
      assert.throws(verifyVector, { rule: broken_rule });
      if (broken_rule === "R15") assert.ok("warning" in verifyVector(true));
      else assert.throws(() => verifyVector(true), { rule: broken_rule });
    });
  }
}

test("the command accepts an unendorsed receipt only with --allow-unendorsed", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "cordon-verifier-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const vector = generated.vectors.find(({ broken_rule }) => broken_rule === "R15");
  writeFileSync(join(directory, "record"), Buffer.from(vector?.record ?? "", "base64"));
  const script = fileURLToPath(new URL("../src/cli.js", import.meta.url));
  const command = [script, generated.genesisFile, join(directory, "record")];
  assert.equal(spawnSync(process.execPath, command).status, 1);
  assert.equal(spawnSync(process.execPath, [...command, "--allow-unendorsed"]).status, 0);
});

test("a record with any one byte changed is rejected", () => {
  for (const name of ["receipt in epoch 0", "endorsed receipt", "conflicting blocks"]) {
    const file = Buffer.from(
      [...generated.vectors, ...ownEpochs.vectors].find((vector) => vector.name === name)?.record ??
        "",
      "base64",
    );
    verifyRecord(generated.genesis, file);
    for (let index = 0; index < file.length; index++) {
      const changed = Buffer.from(file);
      changed[index] ^= 1 << (index % 8);
      assert.throws(() => verifyRecord(generated.genesis, changed), RuleViolation);
    }
  }
});

test("a receipt of version 2 needs an unaltered epoch file, and names its client", () => {
  const { genesis, vectors } = generated;
  const file = Buffer.from(
    vectors.find(({ name }) => name === "version 2 receipt in epoch 2")?.record ?? "",
    "base64",
  );
  const report = verifyRecord(genesis, file, readEpochs);
  assert.ok("client_name" in report);
  assert.equal(report.client_name, genesis.clients[report.client].name);
  assert.throws(() => verifyRecord(genesis, file), { rule: "C2" });
  const altered = epochText.replace('"removed": true', '"removed": false');
  assert.throws(() => verifyRecord(genesis, file, () => parseEpochs(genesis, altered)), {
    rule: "E2",
  });
});

test("a client that was enrolled later is named only from a certified list", () => {
  const { genesis } = generated;
  const chain = new EpochChain(genesis, readEpochs().epochs);
  /** @param {string} text */
  const findName = (text) => findEnrolledName(chain, parseEpochs(genesis, text), 1000);
  assert.equal(findName(epochText), "enrolled");
  assert.equal(findEnrolledName(chain, readEpochs(), 1001), undefined);
  assert.throws(() => findName(epochText.replace('"enrolled"', '"other"')), { rule: "N1" });
  const file = JSON.parse(epochText);
  file.client_names.certificate.attestations.pop();
  assert.throws(() => findName(JSON.stringify(file)), { rule: "C3" });
});

test("client names from before an increase of f are ignored", () => {
  const file = parseEpochs(grown.genesis, grownEpochText);
  const earlierChain = new EpochChain(grown.genesis, file.epochs.slice(0, 1));
  assert.equal(findEnrolledName(earlierChain, file, 1000), "enrolled");
  assert.equal(findEnrolledName(new EpochChain(grown.genesis, file.epochs), file, 1000), undefined);
});

test("an unusable EPOCH_FILE is an error even if the record contains its epochs", () => {
  const cwd = new URL("../../test-vectors/release-0.1.0", import.meta.url);
  const script = fileURLToPath(new URL("../src/cli.js", import.meta.url));
  const paths = ["genesis.json", "exclusion.record", "missing.json"];
  assert.equal(spawnSync(process.execPath, [script, ...paths], { cwd }).status, 2);
});

test("a signature covers at most 32 headers if the genesis file has version 2", () => {
  const chain = new EpochChain({ ...cluster.genesis, format_version: 2 }, []);
  const {
    header,
    signatures: [signature],
  } = decodeRecord(Buffer.from(cluster.vectors[0].record, "base64")).receipt.receipt;
  signature.path.leaf_count = 33;
  assert.throws(() => chain.verifyHeader({ header, signature }), { rule: "H1" });
});

test("signatures follow the shared vectors", () => {
  const file = new URL("../../test-vectors/ed25519.csv", import.meta.url);
  const rows = readFileSync(file, "utf8").trim().split("\n").slice(1);
  assert.ok(rows.length > 10);
  for (const [name, valid, ...cells] of rows.map((row) => row.split(","))) {
    const [publicKey, message, signature] = cells.map((cell) => Buffer.from(cell, "hex"));
    assert.equal(String(isValidEd25519(publicKey, message, signature)), valid, name);
  }
});

test("the records of release 0.1.0 are accepted", () => {
  const cwd = new URL("../../test-vectors/release-0.1.0", import.meta.url);
  const script = fileURLToPath(new URL("../src/cli.js", import.meta.url));
  for (const file of ["exclusion.record", "receipts/authorize.json"]) {
    assert.equal(spawnSync(process.execPath, [script, "genesis.json", file], { cwd }).status, 0);
  }
});

test("the records of another cluster are rejected", () => {
  for (const { record } of cluster.vectors) {
    assert.throws(
      () => verifyRecord(generated.genesis, Buffer.from(record, "base64")),
      RuleViolation,
    );
  }
});

test("the formatting of the genesis file does not matter, and an unknown field is an error", () => {
  const text = readFileSync(generated.genesisFile, "utf8");
  const edited = `\uFEFF${text.replaceAll("\n", "\r\n").replaceAll("public_key", "publicKey")}`;
  assert.deepEqual(getEncoding(parseGenesis(edited)), getEncoding(generated.genesis));
  assert.throws(() => parseGenesis(text.replace("seed", "sed")), /Genesis has no field sed/);
});

test("the command exits with 0, 1 and 2", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "cordon-verifier-"));
  context.after(() => rmSync(directory, { recursive: true }));
  /** @param {string | Buffer} content */
  function runCommand(content) {
    const file = join(directory, "record");
    writeFileSync(file, content);
    const script = fileURLToPath(new URL("../src/cli.js", import.meta.url));
    return spawnSync(process.execPath, [script, cluster.genesisFile, file]).status;
  }
  const { record } = cluster.vectors[0];
  assert.equal(runCommand(Buffer.from(record, "base64")), 0);
  assert.equal(runCommand(JSON.stringify({ receipt: { record } })), 0);
  assert.equal(runCommand(Buffer.from(record, "base64").subarray(0, -1)), 1);
  assert.equal(runCommand("{}"), 2);
});
