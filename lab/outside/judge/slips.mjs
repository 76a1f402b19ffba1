// What is promised to an admin who makes slips (docs/monitor.md, docs/audit.md and the recovery runbook).
import { LEDGERS } from '../play/wire.mjs'
import { withBranches } from './branches.mjs'
import { amountOf } from './statuses.mjs'
import { PAUSE_LIMIT_MS } from './theft.mjs'

export function lateResumeIsUndone(h, broke) {
  for (const noted of h.slips.resumes) {
    const [resumed] = h.blocksWith(noted.resume.tx)
    const due = Math.max(resumed.stamp, noted.back ?? 0) + PAUSE_LIMIT_MS
    for (const ledger of LEDGERS) {
      const running = h.chain[ledger].find(({ stamp, paused }) => stamp >= due && stamp <= noted.at && !paused)
      if (running) broke(`${ledger} was running at ${running.number}`, noted)
    }
  }
  if (h.slips.resumes.filter(({ resume }) => resume.passed).length < 3) broke('fewer than three late resumes passed')
  return h.slips.resumes.map(({ robbed, monitor }) => `${robbed} robbed, the monitor ${monitor}`).join('; ')
}

export function wrongRepairIsMadeGood(h, broke) {
  const { harmed, afterwards } = h.slips
  const [vault, minter] = LEDGERS.map((ledger) => h.chain[ledger].at(-1))
  if (vault.held - vault.owed !== minter.held) broke('at the end', { backing: vault.held - vault.owed, supply: minter.held })
  if (h.audits.at(-1).code !== 0) broke('the audit did not find it sound at the end', h.audits.at(-1))
  for (const [status, at] of withBranches(h, [...h.statuses, ...afterwards])) {
    for (const transfer of status.transfers ?? []) {
      const isCalledPaid = ['minted', 'released', 'refunded'].includes(transfer.stage) || transfer.void?.outcome === 'paid'
      if (isCalledPaid && !h.credited(amountOf(transfer)).some(({ block }) => at.has(block))) broke('it had not been paid', status)
    }
  }
  for (const { tx, ends } of harmed) {
    const answers = afterwards.filter((status) => status.tx === tx)
    for (const status of answers) if (status.transfers?.[0].stage !== ends) broke(`after the last repair it was ${ends}`, status)
    if (answers.length < 3) broke('the command and both replicas were not all asked about', tx)
  }
  if (harmed.length < 4) broke('the repair harmed too few')
  return `${harmed.length} transfers harmed, ${h.statuses.length} answers`
}

/** The answers about the true burns whose debts the altered repair struck, as of blocks at which both ends had it and neither had the next. */
export function whileStruck(h) {
  const struck = h.slips.harmed.filter(({ ends }) => ends === 'owed').map(({ tx }) => tx)
  const isAltered = (at) => LEDGERS.every((ledger) => at[ledger].epoch === h.chain[ledger][0].epoch + 1)
  return withBranches(h, h.statuses).flatMap(([status, at]) => (struck.includes(status.tx) && status.transfers && isAltered(at) ? status : []))
}

export function struckDebtIsNotOwed(h, broke) {
  const answers = whileStruck(h)
  for (const answer of answers) if (answer.transfers[0].stage !== 'voided') broke('its debt had been struck', answer)
  if (new Set(answers.map(({ by }) => by)).size < 3) broke('the command and both replicas did not all answer')
  return `${answers.length} answers`
}
