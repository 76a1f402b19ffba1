// Reads what the commands and the API write for spreadsheets.

const CELL = /(?:"((?:[^"]|"")*)"|([^",\r\n]*))(,|\r?\n)/gy

/** Gives an object for each row under the header. */
export function parseCsv(text) {
  const rows = [[]]
  for (const [, quoted, bare, end] of text.replace(/^\ufeff/, '').matchAll(CELL)) {
    rows.at(-1).push(bare ?? quoted.replaceAll('""', '"'))
    if (end !== ',') rows.push([])
  }
  const [header, ...body] = rows.slice(0, -1)
  return body.map((cells) => Object.fromEntries(header.map((name, i) => [name, cells[i]])))
}
