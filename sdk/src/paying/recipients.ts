// Finds the recipients that could never spend what they got. Only the ledgers know the contracts of other bridges.
import { type Address, isAddressEqual } from 'viem'
import type { Ledger, Trestle } from '../client.ts'
import { RefusedError } from '../model/errors.ts'
import { ledgerOf } from '../model/network.ts'
import { deadEndsOn } from '../reading/dead-ends.ts'
import type { Head } from '../reading/head.ts'
import { inGroups } from '../reading/multicall.ts'
import { addressesPerRequest, unanswered } from '../reading/shared-api.ts'

type At = { ledger: Ledger; head: Head }

/** SECURITY: it asks both ledgers, since an address that is copied from the wrong one is nobody's on the other. */
export async function findDeadEnds(trestle: Trestle, recipients: Address[], source: At, destination?: At): Promise<Address[]> {
  if (recipients.length === 0) return []
  const here = deadEndsOn(source.ledger, source.head, recipients)
  const there = destination
    ? deadEndsOn(destination.ledger, destination.head, recipients)
    : byApi(trestle, source.ledger, recipients)
  return (await Promise.all([here, there])).flat()
}

async function byApi({ api, sharedApi }: Trestle, source: Ledger, recipients: Address[]): Promise<Address[]> {
  const side = ledgerOf(source.route, source.side === 'ashgrove' ? 'brindle' : 'ashgrove')
  const unknown = `It is not known whether the recipient is a bridge's contract on ${side}.`
  if (!api.hasReplicas) {
    throw new RefusedError(`${unknown} Give the client a transport for ${side} or an \`api\`.`, { code: 'invalid_config' })
  }
  const replies = inGroups(recipients, addressesPerRequest).map((group) => sharedApi.deadEnds(group, source.unlessAborted))
  const found = await Promise.all(replies).catch((error) => {
    throw unanswered(unknown, error)
  })
  return found.flat()
}

export function checkNoDeadEnd(to: Address, deadEnds: readonly Address[]): void {
  if (!deadEnds.some((each) => isAddressEqual(each, to))) return
  throw new RefusedError(`${to} is a burn address or a contract of a Trestle bridge, so nobody could spend what it got.`)
}
