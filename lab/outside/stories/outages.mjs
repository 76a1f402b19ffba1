// Everyone is honest, and everything fails.
import { tryAbuses } from '../play/abuse.mjs'
import { PLAY_SECONDS, seconds } from '../play/faults.mjs'
import { Merchant } from '../play/merchant.mjs'
import { askHead } from '../play/watchers.mjs'

let merchant

export default {
  ashgroveSeconds: 2,
  rate: 50,
  byCommand: true,

  before({ network, record, users }) {
    merchant = new Merchant(network, record, users.wallets[0].address)
    return merchant.open()
  },

  during({ users, faults }) {
    users.whalesUntil = Date.now() + (PLAY_SECONDS - 35) * 1000
    return faults.play()
  },

  async after(stage) {
    const { network, record, blocks, users } = stage
    await tryAbuses(stage)
    // The debt is paid while the merchant listens. Its events are due once the block has been known for 5 s.
    await users.collectDebt()
    await Promise.all(network.validators('ashgrove').map((node) => askHead(node, record, blocks)))
    await seconds(6)
    await merchant.close()
  },
}
