// Recognizes the contracts of any Trestle bridge. The rules are those of FindDeadEnds in the Go package `bridge`, which explains
// the program, and whose test holds this copy to its own.
import { type Address, concat, hexToBytes, isAddressEqual } from 'viem'
import type { Ledger } from '../client.ts'
import { type Head, readTogether } from './head.ts'
import { inGroups } from './multicall.ts'

const recognizer =
  '0x610100609c5b60148160ac3960a051803b61010011605657619c405a035f5b60048160021b6070015f395f5f60845f86865a03fa3d601f1016808202865315906001019081600b1116826103e8015a1116601e5750505b509060010190601401388110600557506101009003610100f3ffffffff1d440b06643fabca530f90c5c079926bbc5a5377d3f795e0bb0ac98eb6244258c2ebc012e01940f3'
const perRequest = 256
const burnAddress = '0x000000000000000000000000000000000000dEaD'

/** Returns those of some addresses that a ledger shows nobody can spend from. */
export async function deadEndsOn(ledger: Ledger, head: Head, addresses: readonly Address[]): Promise<Address[]> {
  const found = await readTogether(head, 'dead ends', addresses, (all) => recognize(ledger, head, [...new Set(all)]))
  return found.filter((address) => addresses.includes(address))
}

async function recognize({ node, name }: Ledger, head: Head, addresses: readonly Address[]): Promise<Address[]> {
  const found = inGroups(addresses, perRequest).map(async (group) => {
    const data = concat([recognizer, ...group])
    const kinds = hexToBytes(await node.request({ method: 'eth_call', params: [{ data }, { blockHash: head.hash }] }))
    if (kinds.length !== group.length)
      throw new Error(`The node of ${name} gave an answer of the wrong length about the recipients.`)
    return group.filter((address, i) => kinds[i] !== 0 || isAddressEqual(address, burnAddress))
  })
  return (await Promise.all(found)).flat()
}
