import { type EIP1193RequestFn, type FallbackTransport, type Transport, withTimeout } from 'viem'
import { getWebSocketRpcClient } from 'viem/utils'

type Opened = ReturnType<Transport>
type Connection = Awaited<ReturnType<typeof getWebSocketRpcClient>>

/** The connections that are being checked. Viem shares one among all the transports that have its URL. */
const suspects = new WeakSet<Connection>()
const isTimeout = (error: unknown): boolean => Object(error).name === 'TimeoutError'

/** Replaces a WebSocket that stays open and no longer answers. Viem keeps it for good, since its keep-alive awaits no reply. */
export function leavingSilentSockets(transport: Transport): Transport {
  return (options) => {
    const opened = transport(options)
    if (opened.config.type === 'fallback') {
      ;(opened as ReturnType<FallbackTransport>).value?.onResponse(({ transport: node, error }) => afterFailure(node, error))
      return opened
    }
    const request = (...args: Parameters<EIP1193RequestFn>): Promise<unknown> =>
      opened.request(...args).catch((error) => {
        afterFailure(opened, error)
        throw error
      })
    return { ...opened, request: request as EIP1193RequestFn }
  }
}

function afterFailure({ config, value }: Opened, error: unknown): void {
  if (config.type !== 'webSocket' || !isTimeout(error)) return
  const connecting: Promise<Connection> | undefined = value?.getRpcClient()
  connecting?.then((connection) => replaceIfSilent(connection, config.timeout)).catch(() => {}) // The next timeout checks again.
}

/**
 * One slow request does not show that a connection is dead. And while the node itself is silent the connection is kept, because
 * viem waits for a handshake for ever, and would not go on to a fallback's next node.
 */
async function replaceIfSilent(connection: Connection, timeout = 10_000): Promise<void> {
  if (suspects.has(connection)) return
  suspects.add(connection)
  try {
    const { socket, url } = connection
    if (!(await ping(connection, timeout).then(() => false, isTimeout))) return
    await withTimeout(() => pingAnew(url, timeout), { timeout })
    if (connection.socket === socket) socket.close() // Viem reconnects, and renews the program's own subscriptions.
  } finally {
    suspects.delete(connection)
  }
}

function ping(connection: Connection, timeout: number): Promise<unknown> {
  return connection.requestAsync({ body: { method: 'eth_chainId' }, timeout })
}

async function pingAnew(url: string, timeout: number): Promise<void> {
  // With options of its own, it is not given the shared connection.
  const fresh = await getWebSocketRpcClient(url, { keepAlive: false, reconnect: { attempts: 0 } })
  await ping(fresh, timeout).finally(() => fresh.close())
}
