import { answer, type Direction } from '@trestle/sdk'
import type { VNode } from 'preact'
import { api, useLive } from '../data.ts'
import { Details } from '../transfer/details.tsx'
import { Lookup, noneUpTo, Unknown } from '../transfer/lookup.tsx'

export function TransferPage({ id }: { id: string }): VNode {
  const [direction, lane, number] = id.split('/')
  const path = { direction: direction as Direction, lane: Number(lane), number: Number(number) }
  const load = () => answer(api.GET('/v1/transfers/{direction}/{lane}/{number}', { params: { path } })).catch(noneUpTo)
  return (
    <Lookup live={useLive(load, { key: id, everyMs: 1000 })}>
      {(found) =>
        'none' in found ? (
          <Unknown asOf={found.none}>There is no transfer with the ID {id}</Unknown>
        ) : (
          <Details transfer={found.transfer} asOf={found.as_of} />
        )
      }
    </Lookup>
  )
}
