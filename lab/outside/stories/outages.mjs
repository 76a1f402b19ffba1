// Everyone is honest, and everything fails.
import { tryAbuses } from '../play/abuse.mjs'
import { PLAY_SECONDS } from '../play/faults.mjs'
import { Merchant } from '../play/merchant.mjs'

let merchant

export default {
  keepsBooks: true,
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
    await tryAbuses(stage)
    await merchant.hearTheEnd(stage)
  },
}
