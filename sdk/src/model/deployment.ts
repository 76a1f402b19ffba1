import { type Address, isAddress, zeroAddress } from 'viem'
import { RefusedError } from './errors.ts'

/** `deposits` go from Ashgrove to Brindle, and `payouts` come back. */
export type Direction = 'deposits' | 'payouts'

/** The bridge's contracts on one ledger, as the deployment file and the API list them. */
export type End = {
  chain_id: number
  /** The newest Vault or Minter, which may still wait for its handover. */
  bridge: Address
  /** The ends before it, oldest first. */
  earlier_bridges?: readonly Address[]
  /** The readers and sponsors of those ends. They are used only to refuse them as recipients. */
  earlier_helpers?: readonly Address[]
  token: Address
  inbox: Address
  /** The Escrow or the mint. */
  custodian: Address
  reader: Address
  sponsor: Address
  deployed_at: number
  /** The end of version 1 that this bridge took over. */
  version1_bridge?: Address
  name?: string
  /** The API lists these three, and an older file does not. */
  governance?: Address
  references?: Address
  slot?: Address
  /** The end's modules and their records. Older ends have none. */
  modules?: readonly Address[]
  rows?: Address
  fills?: Address
  forwarder?: Address
}
export type Deployment = { ashgrove: End; brindle: End }

export function checkDeployment(deployment: Deployment): void {
  for (const side of ['ashgrove', 'brindle'] as const) {
    const keys = ['bridge', 'token', 'inbox', 'custodian', 'reader', 'sponsor'] as const
    const missing = keys.filter((key) => !isAddress(String(deployment[side]?.[key]), { strict: false }))
    if (missing.length === 0) continue
    const advice = missing.includes('inbox') ? ' If it is a file of version 1, use that of the bridge which took over.' : ''
    throw new RefusedError(`The deployment has no address for ${missing.join(', ')} on ${side}.${advice}`, {
      code: 'invalid_config',
    })
  }
}

/** Every Vault or Minter that the deployment lists for a ledger, oldest first. */
export function endsOf({ earlier_bridges = [], bridge }: End): Address[] {
  return [...earlier_bridges, bridge]
}

/**
 * SECURITY: refuses a recipient that is zero, or one of some ledgers' contracts, since nobody could spend what it got. The list is
 * that of IsDeadEnd in the Go package `bridge`.
 */
export function checkRecipient(to: Address, ...ledgers: Partial<End>[]): void {
  const contracts = ledgers.flatMap((end) => [
    ...[end.bridge, ...(end.earlier_bridges ?? []), end.version1_bridge, end.token, end.inbox, end.custodian],
    ...[end.reader, end.sponsor, ...(end.earlier_helpers ?? []), end.governance, end.references, end.slot],
    ...[...(end.modules ?? []), end.rows, end.fills, end.forwarder],
  ])
  if ([zeroAddress, ...contracts].some((each) => each?.toLowerCase() === to.toLowerCase())) {
    throw new RefusedError(`${to} is the zero address or a contract of the bridge, so nobody could spend what it got.`)
  }
}
