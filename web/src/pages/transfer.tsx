import { answer, type Id } from '@trestle/sdk'
import type { VNode } from 'preact'
import { useContext, useEffect } from 'preact/hooks'
import { api, useLive } from '../data.ts'
import { onLedger } from '../links.ts'
import { Details } from '../transfer/details.tsx'
import { Lookup, noneUpTo, Unknown } from '../transfer/lookup.tsx'
import { Visit } from '../visit.ts'

export function TransferPage({ id, parts: { route, ...path } }: { id: string; parts: Id }): VNode {
  const { site } = useContext(Visit)
  const other = site?.network.routes.find(({ name }) => !route || name === route)?.name
  const isElsewhere = other !== undefined && other !== site?.name
  useEffect(() => {
    if (isElsewhere) location.replace(onLedger(other, location.hash))
  }, [id])
  const ask = () =>
    route
      ? api.GET('/v1/transfers/{route}/{direction}/{lane}/{number}', { params: { path: { route, ...path } } })
      : api.GET('/v1/transfers/{direction}/{lane}/{number}', { params: { path } })
  const load = () => answer(ask()).catch(noneUpTo)
  return (
    <Lookup live={useLive(load, { key: isElsewhere ? '' : id, everyMs: 1000 })}>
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
