// Files that are paid by `trestle pay` (docs/payrolls.md). Each run is written down with the results file that it left.
import { existsSync, mkdirSync, readFileSync, rmSync, writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { pick, timed } from './ask.mjs'
import { parseCsv } from './csv.mjs'
import { between } from './users.mjs'
import { UNIT } from './wire.mjs'

const LONGEST_RUN_MS = 300_000

/** All six decimals, since three would be ambiguous. */
const exactly = ({ amount }) => (amount / UNIT).toFixed(6)
const table = (rows, header, separator, cells) =>
  [['payer', 'direction', 'earlier_payer', ...header], ...rows.map((row) => [...row.named, ...cells(row)])].map((row) => `${row.join(separator)}\r\n`).join('')

/** Ways in which a spreadsheet saves the same rows. */
export const SAVED_AS = {
  plain: (rows) => table(rows, ['recipient', 'amount', 'reference'], ',', (row) => [row.recipient, row.written ?? exactly(row), row.text]),
  noted: (rows) => table(rows, ['reference', 'recipient', 'amount', 'note'], ',', (row) => [row.text, row.recipient, row.written ?? exactly(row)]),
  german: (rows) =>
    `\ufeff${table(rows, ['Reference', 'Name', 'Amount', 'Recipient'], ';', (row) => [`${row.text} `, '"Groß; Jo"', exactly(row).replace('.', ','), row.recipient])}`,
  unicode: (rows) =>
    Buffer.from(
      `\ufeff${table(rows, ['AMOUNT', 'RECIPIENT', 'REFERENCE'], '\t', (row) => [`$${exactly(row)}`, row.recipient, row.text.normalize('NFD')])}`,
      'utf16le',
    ),
}

export class Payroll {
  rows = []

  /** `flags` say who pays. */
  constructor({ network, record, users }, name, ledger, payer, flags) {
    const folder = join(network.dir, 'payrolls', name)
    mkdirSync(folder, { recursive: true })
    Object.assign(this, { network, record, users, name, ledger, payer, flags, file: join(folder, 'may.csv'), results: join(folder, 'may.results.csv') })
    record.payrolls ??= []
  }

  /** Makes rows, which are not in the file yet. A row `isDue` unless the story means it never to be paid. */
  draft(count, { payer = this.payer, isDue = true, recipient } = {}) {
    return Array.from({ length: count }, (_, i) => {
      const order = this.users.order(this.ledger, payer, 'payroll', i % 100 === 99 ? 1200 : between(1, 20), recipient ?? pick(this.users.recipients))
      return Object.assign(order, { ref: undefined, text: `salary Zoë ${order.amount}`, isDue })
    })
  }

  add = (count, options) => this.rows.push(...this.draft(count, options))
  loseResults = () => rmSync(this.results, { force: true })

  /** Saves the rows in a new order, names any `payer` and `earlierPayer`, and runs the command. It is killed when `signal` aborts. */
  async run({ rows = this.rows, flags = this.flags, as = 'plain', payer = this.payer, earlierPayer, signal } = {}) {
    const shuffled = rows.map((row) => [Math.random(), row]).sort(([a], [b]) => a - b)
    const named = [payer?.address ?? '', this.ledger === 'brindle' ? 'payouts' : 'deposits', earlierPayer ?? '']
    writeFileSync(this.file, SAVED_AS[as](shuffled.map(([, row]) => ({ ...row, named }))))
    const args = ['pay', this.file, '--yes', ...(this.ledger === 'brindle' ? ['--burn'] : []), ...flags]
    const { result, ...times } = await timed(() => this.network.run(args, LONGEST_RUN_MS, signal))
    const results = existsSync(this.results) ? parseCsv(readFileSync(this.results, 'utf8')) : []
    const [amounts, said] = [rows.map(({ amount }) => amount), `${result.stdout}${result.stderr}`.slice(-1000)]
    this.record.payrolls.push({
      name: this.name,
      isDry: flags.includes('--dry-run'),
      payer: (payer ?? this.payer).address.toLowerCase(),
      earlierPayer,
      ...times,
      code: result.code,
      said,
      amounts,
      results,
    })
    return result
  }

  /** Runs the file until exit code 1 no longer asks for another run. */
  async finish(options) {
    for (let attempt = 1; ; attempt++) {
      const result = await this.run(options)
      if (result.code !== 1 || attempt === 5) return result
    }
  }
}
