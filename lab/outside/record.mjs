// A record on disk has a line of JSON for each part of each field: `[name, part]`. As one text, the largest would not fit a string.
import { closeSync, createReadStream, openSync, writeFileSync } from 'node:fs'
import { createInterface } from 'node:readline'

const ITEMS_IN_A_LINE = 1000

function partsOf(name, value) {
  if (name === 'blocks') return Object.entries(value).map(([hash, block]) => ({ [hash]: block }))
  if (!Array.isArray(value)) return [value]
  return Array.from({ length: Math.ceil(value.length / ITEMS_IN_A_LINE) || 1 }, (_, i) => value.slice(i * ITEMS_IN_A_LINE, (i + 1) * ITEMS_IN_A_LINE))
}

export function save(file, record) {
  const out = openSync(file, 'w')
  for (const [name, value] of Object.entries(record).filter(([, value]) => value !== undefined)) {
    for (const part of partsOf(name, value)) writeFileSync(out, `${JSON.stringify([name, part])}\n`)
  }
  closeSync(out)
}

/** Returns a function that gives a fresh copy of the record each time. */
export async function load(file) {
  const lines = []
  for await (const line of createInterface({ input: createReadStream(file, { highWaterMark: 2 ** 22 }) })) lines.push(line)
  return () => {
    const record = {}
    for (const line of lines) {
      const [name, part] = JSON.parse(line)
      if (!(name in record)) record[name] = part
      else if (Array.isArray(part)) record[name].push(...part)
      else Object.assign(record[name], part)
    }
    return record
  }
}
