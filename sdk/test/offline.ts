// For tests that need no network.
import { toHex } from 'viem'

const contract = toHex(1, { size: 20 })
const end = {
  bridge: contract,
  token: contract,
  inbox: contract,
  custodian: contract,
  reader: contract,
  sponsor: contract,
  deployed_at: 0,
}
export const deployment = { ashgrove: { ...end, chain_id: 1 }, brindle: { ...end, chain_id: 2 } }
