// Messages and their canonical encoding. protobuf.js reads the schemas and writes the wire
// primitives; its own encoder is not used, because it does not promise a canonical form.
import { fileURLToPath } from "node:url";
import protobuf from "protobufjs";
import { checkRule, RuleViolation } from "./rules.js";
import { DELIMITED, decodeFields, getScalarType, WIRE_TYPES } from "./wire.js";

/** @import { Excerpts, Genesis, Membership, StoredEpochs, VerifiableRecord } from "./messages.js" */

const SCHEMA_DIRECTORY = new URL("../../core/cordon-protocol/src/main/proto/", import.meta.url);

const schema = new protobuf.Root();
schema.resolvePath = (_origin, target) =>
  fileURLToPath(
    target.startsWith("google/protobuf/")
      ? import.meta.resolve(`protobufjs/${target}`)
      : new URL(target, SCHEMA_DIRECTORY),
  );
schema
  .loadSync(["cordon/evidence.proto", "cordon/epoch_file.proto"], { keepCase: true })
  .resolveAll();

/** @type {WeakMap<object, Buffer>} The encoding of each decoded message that is present. */
const encodings = new WeakMap();

/** @param {object} message A decoded message. */
export function getEncoding(message) {
  return encodings.get(message) ?? Buffer.alloc(0);
}

/** @param {object} message A decoded submessage. */
export function isPresent(message) {
  return encodings.has(message);
}

/**
 * @param {Buffer} file
 * @returns {VerifiableRecord}
 */
export function decodeRecord(file) {
  const type = schema.lookupType("cordon.VerifiableRecord");
  let json;
  try {
    json = decodeFields(type, file);
  } catch (error) {
    throw new RuleViolation("F1", `the file is malformed: ${error}`);
  }
  const record = convertMessage(type, json);
  checkRule("F2", getEncoding(record).equals(file), "the encoding is not canonical");
  return /** @type {VerifiableRecord} */ (record);
}

/**
 * Decodes part of a block, whose author need not have encoded it canonically.
 *
 * @template {keyof Excerpts} Name
 * @param {Name} name
 * @param {Buffer} bytes
 * @returns {Excerpts[Name]}
 */
export function decodeExcerpt(name, bytes) {
  const type = schema.lookupType(`cordon.${name}`);
  try {
    return /** @type {Excerpts[Name]} */ (convertMessage(type, decodeFields(type, bytes)));
  } catch (error) {
    throw new RuleViolation("B2", `the block is malformed: ${error}`);
  }
}

/**
 * @param {string} text
 * @returns {Genesis}
 */
export function parseGenesis(text) {
  const json = JSON.parse(text.replace(/^\uFEFF/, ""));
  const genesis = /** @type {Genesis} */ (
    convertMessage(schema.lookupType("cordon.Genesis"), json)
  );
  if (![1, 2, 3, 4, 5, 6].includes(genesis.format_version))
    throw new Error(`format_version is ${genesis.format_version}, expected 1 to 6`);
  return genesis;
}

/**
 * @param {string} text
 * @returns {StoredEpochs}
 */
export function parseStoredEpochs(text) {
  const json = JSON.parse(text.replace(/^\uFEFF/, ""));
  return /** @type {StoredEpochs} */ (
    convertMessage(schema.lookupType("cordon.StoredEpochs"), json)
  );
}

/**
 * Returns a membership with its canonical encoding.
 *
 * @param {Membership} fields Its domains and hosts are decoded messages.
 */
export function createMembership(fields) {
  return /** @type {Membership} */ (
    convertMessage(schema.lookupType("cordon.Membership"), { ...fields })
  );
}

/**
 * Converts the JSON form, or the result of decodeFields, to a message that has every field, and
 * records its canonical encoding.
 *
 * @param {protobuf.Type} type
 * @param {Record<string, unknown> | undefined} json Undefined for an absent submessage.
 * @returns {object}
 */
function convertMessage(type, json) {
  if (json !== undefined && isPresent(json)) return json;
  const unread = new Map(
    Object.entries(json ?? {}).map(([name, value]) => [
      name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`),
      value,
    ]),
  );
  /** @type {Record<string, unknown>} */
  const message = {};
  const writer = new protobuf.Writer();
  const writtenOneofs = new Set();
  for (const field of type.fieldsArray.toSorted((a, b) => a.id - b.id)) {
    const value = unread.get(field.name) ?? undefined;
    unread.delete(field.name);
    if (field.partOf && value !== undefined) {
      checkRule("F2", !writtenOneofs.has(field.partOf), `${type.name} has two kinds`);
      writtenOneofs.add(field.partOf);
    }
    message[field.name] = field.repeated
      ? convertList(field, value ?? [], writer)
      : convertSingular(field, value, writer);
  }
  if (unread.size > 0) throw new Error(`${type.name} has no field ${[...unread.keys()]}`);
  if (json !== undefined) encodings.set(message, Buffer.from(writer.finish()));
  return message;
}

/**
 * @param {protobuf.Field} field
 * @param {unknown} json
 * @param {protobuf.Writer} writer
 */
function convertSingular(field, json, writer) {
  if (field.resolvedType instanceof protobuf.Type) {
    const message = convertMessage(
      field.resolvedType,
      /** @type {Record<string, unknown> | undefined} */ (json),
    );
    if (isPresent(message)) writer.uint32((field.id << 3) | DELIMITED).bytes(getEncoding(message));
    return message;
  }
  const value = convertScalar(field, json);
  if (field.repeated || (Buffer.isBuffer(value) ? value.length > 0 : value)) {
    writer.uint32((field.id << 3) | WIRE_TYPES[getScalarType(field)]);
    writeScalar(field, value, writer);
  }
  return value;
}

/**
 * @param {protobuf.Field} field
 * @param {unknown} json
 * @param {protobuf.Writer} writer
 */
function convertList(field, json, writer) {
  if (!Array.isArray(json)) throw new Error(`${field.name} is not a list`);
  if (
    field.resolvedType instanceof protobuf.Type ||
    WIRE_TYPES[getScalarType(field)] === DELIMITED
  ) {
    return json.map((element) => convertSingular(field, element, writer));
  }
  const values = json.map((element) => convertScalar(field, element));
  if (values.length > 0) {
    writer.uint32((field.id << 3) | DELIMITED).fork();
    for (const value of values) writeScalar(field, value, writer);
    writer.ldelim();
  }
  return values;
}

/**
 * @param {protobuf.Field} field
 * @param {unknown} json
 */
function convertScalar(field, json) {
  const type = getScalarType(field);
  if (type === "string") return String(json ?? "");
  if (type === "bytes")
    return Buffer.isBuffer(json) ? json : Buffer.from(String(json ?? ""), "base64");
  if (type === "bool") return json === true;
  const enumValue =
    field.resolvedType instanceof protobuf.Enum && typeof json === "string"
      ? field.resolvedType.values[String(json)]
      : undefined;
  const integer = BigInt(String(enumValue ?? json ?? 0));
  return type.endsWith("32") ? Number(integer) : integer;
}

/**
 * @param {protobuf.Field} field
 * @param {string | Buffer | boolean | number | bigint} value
 * @param {protobuf.Writer} writer
 */
function writeScalar(field, value, writer) {
  const primitive = typeof value === "bigint" ? value.toString() : value;
  writer[getScalarType(field)](/** @type {never} */ (primitive));
}
