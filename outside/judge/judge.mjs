// The promises, each with the check that holds a record against it.
import * as answers from './answers.mjs'
import { History } from './history.mjs'
import * as ledgers from './ledgers.mjs'
import * as money from './money.mjs'
import * as signers from './signers.mjs'

export const PROMISES = new Map([
  [money.runWasWhole, 'the run did what it set out to'],
  [money.endedOnce, 'P1, P2: each transfer ends once, where it should, and not before it is final'],
  [money.balancesAddUp, 'P1, P2: every balance and debt is what the orders make it'],
  [money.supplyIsBacked, 'P3: every height has a cut, and every cut is backed'],
  [money.twoKeysMoveNothing, 'P4: two keys move nothing'],
  [money.threeKeysAreCapped, 'P4: three keys mint no more at once than the burst cap'],
  [money.rolesAreBounded, 'no role can do more at once than SECURITY.md says'],
  [money.deliveredInTime, 'P5: p99 from finality to delivery is under 30 s'],
  [money.oneMintBatchABlock, 'the Minter takes one delivery a block'],
  [money.neverPaused, 'the monitor does not pause an honest bridge'],
  [money.auditAgrees, 'the audit finds it sound'],
  [ledgers.noTransactionLost, 'no accepted transaction is lost'],
  [ledgers.noBlockLost, 'no published block is lost'],
  [ledgers.noStaleAnswer, 'a node that comes back catches up before it answers'],
  [ledgers.blocksResume, 'blocks resume within 5 s of losing a validator'],
  [ledgers.minorityDoesNothing, 'one validator alone makes no block and accepts nothing'],
  [signers.onlyTrueCheckpoints, 'signers serve only true, final checkpoints'],
  [signers.feedsAreWhole, 'signers never halt, skip, or let go early'],
  [answers.statusesAreTrue, 'every status was true'],
  [answers.apiOwnsUp, 'the API says when it is behind, and its reserves are the ledgers\''],
  [answers.commandsAreTrue, '`trestle deposit` tells the truth when killed and run again'],
])

/** Runs checks on a record, and gives for each what it covered and how the promise was broken, if it was. */
export async function judge(record, checks = [...PROMISES.keys()]) {
  if (!record.end.brindle) throw new Error(`the run broke off: ${record.troubles.join('; ')}`)
  const history = new History(record)
  const verdicts = []
  for (const check of checks) {
    const breaches = []
    const broke = (...parts) => breaches.push(parts.map((part) => (typeof part === 'string' ? part : JSON.stringify(part))).join(' '))
    verdicts.push({ promise: PROMISES.get(check), covered: await check(history, broke), breaches })
  }
  return verdicts
}
