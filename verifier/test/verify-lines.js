// The JavaScript side of the differential fuzzer. Each input line has a directory of test-vectors
// and a record in base64, and each output line has the verdict.
import { existsSync, readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { parseGenesis } from "../src/codec.js";
import { parseEpochs } from "../src/epochs.js";
import { verifyRecord } from "../src/record.js";
import { RuleViolation } from "../src/rules.js";

/** @param {string} directory */
function createVerifier(directory) {
  const genesis = parseGenesis(readFileSync(`${directory}/genesis.json`, "utf8"));
  const path = `${directory}/epochs.json`;
  const epochFile = existsSync(path)
    ? parseEpochs(genesis, readFileSync(path, "utf8"))
    : { epochs: [] };
  return (/** @type {Buffer} */ file, /** @type {boolean} */ allowsUnendorsed) =>
    verifyRecord(genesis, file, () => epochFile, { allowsUnendorsed });
}

const verifiers = new Map();
for await (const line of createInterface({ input: process.stdin })) {
  const { directory, record, allow_unendorsed } = JSON.parse(line);
  if (!verifiers.has(directory)) verifiers.set(directory, createVerifier(directory));
  try {
    const report = verifiers.get(directory)(Buffer.from(record, "base64"), allow_unendorsed);
    console.log(JSON.stringify({ valid: true, ...report }));
  } catch (error) {
    const rule = error instanceof RuleViolation ? error.rule : undefined;
    console.log(JSON.stringify({ valid: false, rule, error: String(error) }));
  }
}
