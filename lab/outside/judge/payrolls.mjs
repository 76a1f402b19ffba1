// What `trestle pay` did and said (docs/payrolls.md). `money.endedOnce` shows that no row was paid twice, or by a second payer.
import { keccak256, toHex } from 'viem'
import { DIRECTION, LEDGERS } from '../play/wire.mjs'
import { KINDS } from './history.mjs'
import { tally } from './reports.mjs'
import { amountOf } from './statuses.mjs'

const entriesOf = (h, { ledger, amount }) => h.queued(`${KINDS[1 + LEDGERS.indexOf(ledger)]} ${amount}`)
const survives = ({ block }) => block.survived

export function rowsArePaidOnce(h, broke) {
  const rows = h.orders.filter(({ form }) => form === 'payroll')
  for (const row of rows) {
    const paid = h.taken(row.amount).filter(survives).length
    if (paid !== Number(row.isDue)) broke(`it was paid ${paid} times`, row)
    if (entriesOf(h, row).some(({ ref }) => ref !== keccak256(toHex(row.text)))) broke('it went under another reference', row)
  }
  const payers = new Set(rows.map(({ sender }) => sender))
  for (const { from, amount, tx } of h.takings) if (payers.has(from) && h.order.get(amount)?.sender !== from) broke('it is no row', { from, amount, tx })
  const dropped = rows.filter((row) => entriesOf(h, row).some(({ tx }) => h.dropped.has(tx)))
  if (!dropped.length) broke('no reorg dropped a row')
  return `${rows.length} rows, of which reorgs dropped ${dropped.length}`
}

function untruthOf(h, { reference, recipient, amount, result, payer, transaction, transfer, detail }, { at, earlierPayer, payer: runner }) {
  if (result === 'earlier_payer') return (reference || payer !== earlierPayer) && 'that payer was not named'
  const row = h.order.get(amountOf({ amount }))
  if (result === 'conflict') return row && 'its reference had paid nothing else'
  if (row?.text !== reference || row.recipient !== recipient.toLowerCase()) return 'that is not a row of the file'
  if (result === 'pending') return undefined
  // `paid_by_other` says all that `paid` does, of the account in its detail, which the file does not name.
  const isOther = (owner) => ![runner, earlierPayer?.toLowerCase()].includes(owner) && detail.toLowerCase().includes(owner)
  const isPayer = (owner) => (result === 'paid_by_other' ? isOther(owner) : owner === payer.toLowerCase())
  const sent = entriesOf(h, row).filter(({ tx, owner, block }) => tx === transaction && isPayer(owner) && block.notBefore <= at)
  if (!sent.length) return 'that transaction had not sent it'
  if (!['paid', 'paid_by_other'].includes(result)) return result !== 'sent' && `it was not ${result}`
  const [entry, credit] = [sent.find(survives), h.credited(row.amount).find(survives)]
  if (transfer !== `${DIRECTION[row.ledger]}/${entry?.lane}/${entry?.number}`) return 'that is not its transfer'
  return !(credit && h.finality(credit.block, row.amount).notBefore <= at) && 'it had not arrived in a final block'
}

/** The file that a killed run leaves must be true too. Exit code 0 says that every row is paid. */
export function resultsAreTrue(h, broke) {
  for (const { results, amounts, ...run } of h.payrolls) {
    for (const result of results) {
      const lie = untruthOf(h, result, run)
      if (lie) broke(lie, result, run)
    }
    const paid = new Set(results.filter(({ result }) => result === 'paid').map(amountOf))
    if (run.code === 0 && !run.isDry && !amounts.every((amount) => paid.has(amount))) broke('it exited 0, and not every row is called paid', run)
  }
  if (!h.payrolls.some(({ code }) => code === null)) broke('no run was killed')
  return `${h.payrolls.length} runs: ${tally(h.payrolls.flatMap(({ results }) => results.map(({ result }) => result)))}`
}
