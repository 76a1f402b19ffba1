// Three files are paid side by side: 5,000 deposits and 300 burns by their payers' own keys, and 1,500 deposits through a gateway. Each run
// is killed as soon as it has paid something, and a reorg then drops part of that. Between runs the files are shuffled, lengthened and
// saved in other dialects, and their results are lost. Then files with mistakes are run, and other payers try the same rows.
import { readFileSync, writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { eventually, view } from '../play/ask.mjs'
import { Company, dollars } from '../play/company.mjs'
import { expectExit } from '../play/drills.mjs'
import { seconds } from '../play/faults.mjs'
import { Payroll } from '../play/payrolls.mjs'
import { UNIT } from '../play/wire.mjs'

let company

const keyOf = ({ network }, wallet) => ['--config', network.clientFile({}, wallet.keystore), '--replace-pending']

/** Kills a run once its payer's balance has fallen. */
async function interrupt({ network }, payroll, as) {
  const { ledger, payer } = payroll
  const balance = () => eventually('a balance', async () => view(await network.leader(ledger), network.ledgers[ledger].token, 'balanceOf', [payer.address]))
  const [before, running] = [await balance(), new AbortController()]
  const run = payroll.finish({ as, signal: running.signal })
  await eventually(`the first rows of ${payroll.name}`, async () => (await balance()) < before).finally(() => running.abort())
  await run
}

async function payInFits(stage, payroll, count) {
  const { ledger, name } = payroll
  payroll.add(0.9 * count)
  await interrupt(stage, payroll, 'plain')
  await stage.faults.reorg(ledger, { depth: 2, drop_share: 0.5 })
  payroll.add(0.05 * count)
  await interrupt(stage, payroll, 'german')
  payroll.add(0.05 * count)
  payroll.loseResults()
  await Promise.all([
    expectExit(stage, `${name} are paid after two crashes`, 0, /paid/, payroll.finish({ as: 'unicode' })),
    seconds(6).then(() => stage.faults.reorg(ledger, { depth: ledger === 'ashgrove' ? 6 : 2, drop_share: 0.05 })),
  ])
}

/** Another key runs a copy that names no payer, on a machine that knows of no earlier run. Only the ledger can stop it. */
async function runElsewhere(stage, rows, other) {
  const flags = keyOf(stage, other)
  writeFileSync(flags[1], `cache_dir = "${join(stage.network.dir, 'another-cache')}"\n${readFileSync(flags[1], 'utf8')}`)
  const copy = new Payroll(stage, 'copy', 'ashgrove', other, flags)
  await expectExit(stage, 'a copy of the file pays nothing with another key', 3, /paid.by.other/, copy.finish({ rows, payer: null }))
}

async function tryMistakes(stage, deposits, other, viaGateway) {
  const mistakes = new Payroll(stage, 'mistakes', 'ashgrove', other, keyOf(stage, other))
  const [good, bad] = mistakes.draft(2, { isDue: false })
  const [refused] = mistakes.draft(1, { isDue: false, recipient: stage.users.refused.brindle[0] })
  for (const [what, words, row] of [
    ['an ambiguous amount', /ambiguous/, { ...bad, written: '1.250' }],
    ['a repeated reference', /repeated/, { ...bad, text: `${good.text.normalize('NFD')} ` }],
    ['a reference that a spreadsheet has rewritten', /row [23]/, { ...bad, text: '1.2E+11' }],
    ['a refused recipient', /row [23]/, refused],
  ]) {
    await expectExit(stage, `\`pay\` refuses a file with ${what}`, 2, words, mistakes.run({ rows: [good, row] }))
  }
  await expectExit(stage, 'a dry run shows the totals', 0, /unpaid/, mistakes.run({ rows: [good], flags: [...mistakes.flags, '--dry-run'] }))

  const asOther = { flags: mistakes.flags }
  await expectExit(stage, 'another key does not pay the file again', 2, /earlier_payer/, deposits.run(asOther))
  deposits.loseResults()
  await expectExit(stage, 'nor does a gateway, without the results', 2, /earlier_payer/, deposits.run({ flags: viaGateway }))
  const [first, ...rest] = deposits.rows
  await runElsewhere(stage, rest, other)
  await expectExit(stage, 'a paid row cannot be changed', 2, /row \d+/, deposits.run({ rows: [{ ...first, amount: first.amount + UNIT }, ...rest] }))
  deposits.add(20, { payer: other })
  const handedOver = { ...asOther, payer: other, earlierPayer: deposits.payer.address }
  await expectExit(stage, 'another key takes no row that the first may still pay', 2, /may still pay/, deposits.run(handedOver))
  const cancel = ['cancel', 'deposit', ...deposits.rows.slice(-20).flatMap(({ text }) => ['--ref', text]), ...deposits.flags]
  await expectExit(stage, 'the first key cancels the unpaid rows', 0, /cancelled/, stage.network.run(cancel, 120_000))
  await expectExit(stage, 'another key finishes the file that names the first', 0, /paid/, deposits.finish(handedOver))
}

export default {
  rate: 10,
  scenario: 'duration = "1m"\n\n[gateway]\nfloat = 1000\ndatabase = "sqlite"\n',

  async before(stage) {
    company = await Company.open(stage, { customers: 0, screens: false })
  },

  funding: ({ users, errands }) => Promise.all(users.wallets.slice(0, 10).map((wallet) => users.pay('ashgrove', wallet, 999, errands.wallets[1].address))),

  async during(stage) {
    const { network, users, faults, errands } = stage
    const [[depositor, burner, other], apiKey] = [errands.wallets, join(network.dir, 'api.key')]
    writeFileSync(apiKey, `${network.api_key}\n`, { mode: 0o600 })
    const viaGateway = ['--gateway', network.named('gateway-1').url, '--api-key-file', apiKey]
    const deposits = new Payroll(stage, 'deposits', 'ashgrove', depositor, keyOf(stage, depositor))
    deposits.add(1)
    const [{ amount, recipient, text }] = deposits.rows
    const single = ['deposit', dollars(amount), '--to', recipient, '--ref', text, ...deposits.flags]
    await Promise.all([users.sendEveryKind(), expectExit(stage, 'a row is paid singly first', 0, /./, network.run(single))])
    await Promise.all([
      payInFits(stage, deposits, 5000),
      payInFits(stage, new Payroll(stage, 'burns', 'brindle', burner, keyOf(stage, burner)), 300),
      payInFits(stage, new Payroll(stage, 'requests', 'ashgrove', company.treasury, viaGateway), 1500),
      faults.background([
        ['kill', 'gateway-1', 5],
        ['kill', 'coordinator-1', 5],
        ['freeze', 'gateway-1', 8],
      ]),
    ])
    users.largeShare = 0
    await tryMistakes(stage, deposits, other, viaGateway)
  },
}
