// Everyone is honest. Three times, Ashgrove goes to a branch that is five blocks shorter while deposits wait that are final on both.
import { seconds } from '../play/faults.mjs'

/** Five blocks take longer than P5 allows. */
const BLOCK_SECONDS = 9
const [COORDINATORS, QUORUM] = ['coordinator-1 coordinator-2', 'signer-1 signer-2 signer-3']

export default {
  ashgroveSeconds: BLOCK_SECONDS,
  rate: 10,
  forms: ['plain', 'batched'],
  scenario: 'duration = "1m"\n\n[ashgrove]\nconfirmations = [8, 9, 10]\n',

  async during({ record, users, faults, say }) {
    record.sieges = []
    const shorten = async (what, names, then) => {
      say(what)
      const began = Date.now()
      await faults.strike('kill', names, async () => {
        await seconds(7 * BLOCK_SECONDS)
        await faults.reorg('ashgrove', { depth: 6, replace_with: 1, drop_share: 0.01 })
        then?.()
        record.sieges.push({ what, began, ended: Date.now(), bars: true })
      })
      await seconds(6 * BLOCK_SECONDS - (Date.now() - record.sieges.at(-1).ended) / 1000)
    }
    await users.sendWhales()
    await faults.strikeLeader('kill', 'brindle', 7)
    await faults.reorg('brindle', { depth: 2, drop_share: 0.2 })
    await seconds(7 * BLOCK_SECONDS)
    // A signer that abstains is not ready, so the coordinators' return does not wait for that.
    let restarting
    await shorten('no coordinator ran, and three signers restart', COORDINATORS, () => {
      restarting = faults.strike('kill', QUORUM, 1).catch((error) => record.troubles.push(error.message))
    })
    await restarting
    await shorten('no coordinator ran', COORDINATORS)
    await shorten('three signers were down', QUORUM)
  },
}
