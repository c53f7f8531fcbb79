// Decoding as docs/record-format.md defines it. The decoder of protobuf.js is not used, because it
// accepts other inputs than the managers do, and an accused domain chooses its blocks' encoding.
import protobuf from "protobufjs";

/** @typedef {"uint32" | "uint64" | "int64" | "fixed64" | "int32" | "bool" | "string" | "bytes"} ScalarType */

const VARINT = 0;
const FIXED64 = 1;
export const DELIMITED = 2;
const START_GROUP = 3;
const END_GROUP = 4;
const FIXED32 = 5;
export const WIRE_TYPES = {
  uint32: VARINT,
  uint64: VARINT,
  int64: VARINT,
  int32: VARINT,
  bool: VARINT,
  fixed64: FIXED64,
  string: DELIMITED,
  bytes: DELIMITED,
};

const MAX_VARINT_BYTES = 10;
const MAX_DEPTH = 100;
const TEXT_DECODER = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** @param {protobuf.Field} field */
export function getScalarType(field) {
  return /** @type {ScalarType} */ (
    field.resolvedType instanceof protobuf.Enum ? "int32" : field.type
  );
}

/**
 * Returns the fields that are present, by name. Numbers are of type bigint.
 *
 * @param {protobuf.Type} type
 * @param {Buffer} bytes
 * @throws {Error} If `bytes` is malformed.
 */
export function decodeFields(type, bytes) {
  return new Decoder(bytes).readMessage(type, bytes.length, 0);
}

/** In each method, `end` is the offset at which the enclosing message or packed list ends. */
class Decoder {
  /** @param {Buffer} bytes */
  constructor(bytes) {
    this.bytes = bytes;
    this.offset = 0;
    this.remainingObjectCount = 65536 + Math.floor(bytes.length / 8);
  }

  /**
   * @param {protobuf.Type} type
   * @param {number} end
   * @param {number} depth The number of enclosing messages and groups.
   * @returns {Record<string, unknown>}
   */
  readMessage(type, end, depth) {
    /** @type {Record<string, unknown>} */
    const fields = {};
    while (this.offset < end) {
      const tag = this.readTag(end);
      const field = type.fieldsById[tag >>> 3];
      const values = field && this.readValues(field, tag & 7, end, depth);
      if (!values) {
        this.skipField(tag, end, depth);
      } else if (field.repeated) {
        fields[field.name] ??= [];
        for (const value of values) /** @type {unknown[]} */ (fields[field.name]).push(value);
      } else {
        fields[field.name] = values[0];
      }
    }
    return fields;
  }

  /**
   * @param {protobuf.Field} field
   * @param {number} wireType
   * @param {number} end
   * @param {number} depth
   * @returns {unknown[] | undefined} Undefined if `field` cannot have `wireType`.
   */
  readValues(field, wireType, end, depth) {
    if (wireType === DELIMITED) this.countObjects(1);
    if (field.resolvedType instanceof protobuf.Type) {
      if (wireType !== DELIMITED) return undefined;
      return [this.readMessage(field.resolvedType, this.readEndOffset(end), depth + 1)];
    }
    const type = getScalarType(field);
    if (wireType === WIRE_TYPES[type]) return [this.readScalar(type, end)];
    if (wireType !== DELIMITED || !field.repeated) return undefined;
    const listEnd = this.readEndOffset(end);
    this.countObjects(Math.floor((listEnd - this.offset) / 4));
    const values = [];
    while (this.offset < listEnd) values.push(this.readScalar(type, listEnd));
    return values;
  }

  /**
   * @param {ScalarType} type
   * @param {number} end
   */
  readScalar(type, end) {
    switch (type) {
      case "bytes":
        return this.readDelimited(end);
      case "string":
        return TEXT_DECODER.decode(this.readDelimited(end));
      case "fixed64":
        return this.readBytes(8, end).readBigUInt64LE();
      case "bool":
        return this.readVarint(end) !== 0n;
      case "uint32":
        return BigInt.asUintN(32, this.readVarint(end));
      case "int32":
        return BigInt.asIntN(32, this.readVarint(end));
      case "uint64":
        return this.readVarint(end);
      case "int64":
        return BigInt.asIntN(64, this.readVarint(end));
    }
  }

  /**
   * @param {number} tag
   * @param {number} end
   * @param {number} depth
   */
  skipField(tag, end, depth) {
    const wireType = tag & 7;
    if (wireType === VARINT) this.readVarint(end);
    else if (wireType === FIXED64) this.readBytes(8, end);
    else if (wireType === FIXED32) this.readBytes(4, end);
    else if (wireType === DELIMITED) this.readDelimited(end);
    else if (wireType === START_GROUP)
      this.skipGroup(tag - START_GROUP + END_GROUP, end, depth + 1);
    else throw new Error(`field ${tag >>> 3} has the unexpected wire type ${wireType}`);
  }

  /**
   * @param {number} endTag
   * @param {number} end
   * @param {number} depth
   */
  skipGroup(endTag, end, depth) {
    if (depth > MAX_DEPTH) throw new Error(`the nesting depth exceeds ${MAX_DEPTH}`);
    for (let tag = this.readTag(end); tag !== endTag; tag = this.readTag(end)) {
      this.skipField(tag, end, depth);
    }
  }

  /** @param {number} end */
  readTag(end) {
    const tag = Number(this.readScalar("uint32", end));
    if (tag < 8) throw new Error("a tag has field number 0");
    return tag;
  }

  /**
   * Reads a length, and returns the offset after that many bytes.
   *
   * @param {number} end
   * @returns {number}
   */
  readEndOffset(end) {
    const length = Number(this.readScalar("uint32", end));
    this.checkRemaining(length, end);
    return this.offset + length;
  }

  /** @param {number} end */
  readDelimited(end) {
    return this.readBytes(this.readEndOffset(end) - this.offset, end);
  }

  /**
   * @param {number} byteCount
   * @param {number} end
   */
  readBytes(byteCount, end) {
    this.checkRemaining(byteCount, end);
    this.offset += byteCount;
    return this.bytes.subarray(this.offset - byteCount, this.offset);
  }

  /** @param {number} end */
  readVarint(end) {
    let value = 0n;
    for (let index = 0; index < MAX_VARINT_BYTES; index++) {
      this.checkRemaining(1, end);
      const byte = this.bytes[this.offset++];
      value |= BigInt(byte & 0x7f) << BigInt(7 * index);
      if (byte < 0x80) return BigInt.asUintN(64, value);
    }
    throw new Error(`a varint has more than ${MAX_VARINT_BYTES} bytes`);
  }

  /**
   * @param {number} byteCount
   * @param {number} end
   */
  checkRemaining(byteCount, end) {
    if (this.offset + byteCount > end) throw new Error(`a field is truncated at offset ${end}`);
  }

  /** @param {number} count */
  countObjects(count) {
    this.remainingObjectCount -= count;
    if (this.remainingObjectCount < 0) throw new Error("the message has too many objects");
  }
}
