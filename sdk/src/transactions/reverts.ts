// Why a ledger rejects a call, in words.
import { decodeErrorResult } from 'viem'
import { dollarAbi, minterAbi, minterModulesAbi, referencesAbi, vaultAbi, vaultModulesAbi } from '../generated/abi.ts'
import { describe, RefusedError } from '../model/errors.ts'
import { revertData } from '../plumbing/torn.ts'

const errors = [...vaultAbi, ...vaultModulesAbi, ...minterAbi, ...minterModulesAbi, ...referencesAbi, ...dollarAbi]

/** The causes that can arise between a check and its transaction. */
const causes: Record<string, string> = {
  BridgePaused: 'the bridge was paused',
  WindingDown: 'the bridge was winding down',
  DepositsClosed: 'the route had been retired',
  OnwardClosed: 'onward transfers had been closed',
  EnforcedPause: "the token's issuer had paused it",
  AccountBlacklisted: "the token's issuer had blocked an account",
  AuthorizationExpired: "the order's time had run out",
  ERC20InsufficientBalance: 'the balance was too low',
  ERC20InsufficientAllowance: 'the allowance was too low',
  WrongFee: "the bridge's fee had changed",
}

export function revertReason(error: unknown): string | undefined {
  const data = revertData(error)
  if (!data) return undefined
  try {
    const { errorName, args = [] } = decodeErrorResult({ abi: errors, data })
    return `${errorName}(${args.join(', ')})`
  } catch {
    return data
  }
}

/** Says why a past call was rejected, from the error of its replay. */
export function causeOf(error: unknown): string | undefined {
  const reason = revertReason(error)
  return reason && (causes[reason.replace(/\(.*/, '')] ?? `it was rejected with ${reason}`)
}

/** Returns a RefusedError if a node or a wallet says that the account cannot pay for a call, which no mempool then takes. */
export function lacksCoin(cause: unknown, address: string, ledgerName: string): RefusedError | undefined {
  if (!/insufficient funds|exceeds (the|transaction sender account) balance/i.test(describe(cause))) return undefined
  return new RefusedError(`${address} has too little coin on ${ledgerName} to pay for gas.`, { code: 'insufficient_gas', cause })
}
