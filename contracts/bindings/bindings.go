// Code generated via abigen V2 - DO NOT EDIT.
// This file is a generated binding and any manual changes will be lost.

package bindings

import (
	"bytes"
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// Reference imports to suppress errors if they are not otherwise used.
var (
	_ = bytes.Equal
	_ = errors.New
	_ = big.NewInt
	_ = common.Big1
	_ = types.BloomLookup
	_ = abi.ConvertType
)

// Authorization is an auto generated low-level Go binding around an user-defined struct.
type Authorization struct {
	Owner       common.Address
	ValidBefore *big.Int
	Batches     [32]byte
	Signature   []byte
}

// CapLimits is an auto generated low-level Go binding around an user-defined struct.
type CapLimits struct {
	Daily         uint64
	Burst         uint64
	RefillSeconds uint32
}

// Config is an auto generated low-level Go binding around an user-defined struct.
type Config struct {
	RemoteChainId       *big.Int
	Remote              common.Address
	RemoteToken         common.Address
	Predecessor         common.Address
	LaneLimits          [3]*big.Int
	Confirmations       [3]uint32
	FinalityTag         uint8
	CheckpointSize      uint32
	OneDeliveryPerBlock bool
	Caps                CapLimits
	Terms               Terms
	Roles               Roles
}

// IControlsPause is an auto generated low-level Go binding around an user-defined struct.
type IControlsPause struct {
	Id        uint64
	PausedAt  uint64
	ResumedAt uint64
}

// IEndpointStatus is an auto generated low-level Go binding around an user-defined struct.
type IEndpointStatus struct {
	Governance          common.Address
	References          common.Address
	Phase               uint8
	Successor           common.Address
	Closings            uint64
	Paused              bool
	LastPause           IControlsPause
	Epoch               uint64
	RepairedAt          uint64
	Threshold           uint8
	Signers             []common.Address
	LaneLimits          [3]*big.Int
	Confirmations       IOutboxConfirmations
	FinalityTag         uint8
	Terms               Terms
	Outbox              [3]Tally
	CheckpointSize      uint32
	OneDeliveryPerBlock bool
	Cursors             [3]Tally
	Allowance           IInboxAllowance
}

// IGovernanceChange is an auto generated low-level Go binding around an user-defined struct.
type IGovernanceChange struct {
	Id          [32]byte
	Target      common.Address
	Selector    [4]byte
	ReadyAt     uint64
	BlockNumber uint64
}

// IGovernanceReplacement is an auto generated low-level Go binding around an user-defined struct.
type IGovernanceReplacement struct {
	Account common.Address
	ReadyAt uint64
	Nonce   uint32
}

// IGovernanceStatus is an auto generated low-level Go binding around an user-defined struct.
type IGovernanceStatus struct {
	Admin          common.Address
	NominatedAdmin common.Address
	Guardian       common.Address
	Monitors       []common.Address
	Scheduled      []IGovernanceChange
	Replacements   [2]IGovernanceReplacement
}

// IInboxAllowance is an auto generated low-level Go binding around an user-defined struct.
type IInboxAllowance struct {
	Limits    CapLimits
	DailyRoom [3]uint64
	BurstRoom [3]uint64
}

// IInboxAttestation is an auto generated low-level Go binding around an user-defined struct.
type IInboxAttestation struct {
	Checkpoint [3]Position
	Signatures []byte
}

// IInboxProgress is an auto generated low-level Go binding around an user-defined struct.
type IInboxProgress struct {
	Sent     [3]Position
	Epoch    uint64
	Consumed [3]Position
}

// IInboxRepair is an auto generated low-level Go binding around an user-defined struct.
type IInboxRepair struct {
	Epoch   uint64
	Found   [3][32]byte
	Cursors [3]Position
	Values  [3]*big.Int
	Voids   []IInboxVoidWord
	Basis   [2]IInboxProgress
}

// IInboxRun is an auto generated low-level Go binding around an user-defined struct.
type IInboxRun struct {
	Attestation uint8
	Entries     []byte
}

// IInboxVoidWord is an auto generated low-level Go binding around an user-defined struct.
type IInboxVoidWord struct {
	Lane  uint8
	Index uint64
	Bits  *big.Int
}

// IMinterAnnouncement is an auto generated low-level Go binding around an user-defined struct.
type IMinterAnnouncement struct {
	Count uint64
	From  uint64
	Until uint64
}

// IMinterBurn is an auto generated low-level Go binding around an user-defined struct.
type IMinterBurn struct {
	Amount    *big.Int
	ChainId   *big.Int
	Recipient common.Address
	Ref       [32]byte
}

// IOutboxConfirmations is an auto generated low-level Go binding around an user-defined struct.
type IOutboxConfirmations struct {
	Current   [3]uint32
	Previous  [3]uint32
	ChangedAt uint64
}

// IReferencesHistory is an auto generated low-level Go binding around an user-defined struct.
type IReferencesHistory struct {
	Batches        [32]byte
	LastBatchAt    uint64
	Authorizations [24]byte
}

// IVaultDebt is an auto generated low-level Go binding around an user-defined struct.
type IVaultDebt struct {
	Creditor common.Address
	Amount   *big.Int
}

// IVaultDeposit is an auto generated low-level Go binding around an user-defined struct.
type IVaultDeposit struct {
	Recipient common.Address
	Amount    *big.Int
	Lifetime  uint32
	Ref       [32]byte
}

// IVaultPayoutRules is an auto generated low-level Go binding around an user-defined struct.
type IVaultPayoutRules struct {
	Gas   uint32
	Probe bool
}

// Position is an auto generated low-level Go binding around an user-defined struct.
type Position struct {
	Count uint64
	Hash  [32]byte
}

// Roles is an auto generated low-level Go binding around an user-defined struct.
type Roles struct {
	Admin     common.Address
	Guardian  common.Address
	Monitors  []common.Address
	Signers   []common.Address
	Threshold uint8
	Timelock  uint32
}

// Tally is an auto generated low-level Go binding around an user-defined struct.
type Tally struct {
	Count       uint64
	Value       *big.Int
	BlockNumber uint64
	Hash        [32]byte
}

// Terms is an auto generated low-level Go binding around an user-defined struct.
type Terms struct {
	Minimum      *big.Int
	FeesGwei     [3]uint64
	FeeRecipient common.Address
}

// BackedTokenMetaData contains all meta data concerning the BackedToken contract.
var BackedTokenMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"string\",\"name\":\"name_\",\"type\":\"string\"},{\"internalType\":\"string\",\"name\":\"symbol_\",\"type\":\"string\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"DOMAIN_SEPARATOR\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"}],\"name\":\"allowance\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"approve\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"balanceOf\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"decimals\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"pure\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"mint\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"minted\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"minter\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"name\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"nonces\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"deadline\",\"type\":\"uint256\"},{\"internalType\":\"uint8\",\"name\":\"v\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"r\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"permit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"redeem\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"refused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"setMinter\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"bool\",\"name\":\"isRefused\",\"type\":\"bool\"}],\"name\":\"setRefused\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"symbol\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"totalSupply\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"transfer\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"transferFrom\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"Approval\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[],\"name\":\"EIP712DomainChanged\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"minter\",\"type\":\"address\"}],\"name\":\"MinterSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"Transfer\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"ECDSAInvalidSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"ECDSAInvalidSignatureLength\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"ECDSAInvalidSignatureS\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"allowance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"ERC20InsufficientAllowance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"ERC20InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"approver\",\"type\":\"address\"}],\"name\":\"ERC20InvalidApprover\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"receiver\",\"type\":\"address\"}],\"name\":\"ERC20InvalidReceiver\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"ERC20InvalidSender\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"}],\"name\":\"ERC20InvalidSpender\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"deadline\",\"type\":\"uint256\"}],\"name\":\"ERC2612ExpiredSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"signer\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"ERC2612InvalidSigner\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"currentNonce\",\"type\":\"uint256\"}],\"name\":\"InvalidAccountNonce\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidShortString\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotMinter\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"string\",\"name\":\"str\",\"type\":\"string\"}],\"name\":\"StringTooLong\",\"type\":\"error\"}]",
	ID:  "e03d858f17610f13df3e4950829e560171",
	Bin: "0x61018080604052346104615761145e803803809161001d8285610465565b83398101906040818303126104615780516001600160401b03811161046157826100489183016104a3565b60208201519092906001600160401b0381116104615761006892016104a3565b906100736001610488565b906100816040519283610465565b60018252603160f81b6020830190815281519091906001600160401b03811161036657600354600181811c91168015610457575b602082101461034857601f81116103e9575b50806020601f8211600114610385575f9161037a575b508160011b915f199060031b1c1916176003555b83516001600160401b03811161036657600454600181811c9116801561035c575b602082101461034857601f81116102da575b50602094601f8211600114610277579481929394955f9261026c575b50508160011b915f199060031b1c1916176004555b61015e816104e9565b6101205261016b836104e9565b6101405260208151910120918260e05251902080610100524660a0526040519060208201927f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f8452604083015260608201524660808201523060a082015260a081526101d860c082610465565b5190206080523060c05233610160819052600880546001600160a01b0319169091179055604051610f099081610555823960805181610b3b015260a05181610bf8015260c05181610b05015260e05181610b8a01526101005181610bb00152610120518161059a015261014051816105c3015261016051818181610115015281816104140152818161073501526108a20152f35b015190505f80610140565b601f1982169560045f52805f20915f5b8881106102c2575083600195969798106102aa575b505050811b01600455610155565b01515f1960f88460031b161c191690555f808061029c565b91926020600181928685015181550194019201610287565b818111156101245760045f52601f820160051c7f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b60208410610340575b81601f9101920160051c03905f5b828110610333575050610124565b5f82820155600101610325565b5f9150610317565b634e487b7160e01b5f52602260045260245ffd5b90607f1690610112565b634e487b7160e01b5f52604160045260245ffd5b90508201515f6100dd565b60035f9081528181209250601f198416905b8181106103d1575090836001949392106103b9575b5050811b016003556100f1565b8401515f1960f88460031b161c191690555f806103ac565b91926020600181928689015181550194019201610397565b818111156100c75760035f52601f820160051c7fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b6020841061044f575b81601f9101920160051c03905f5b8281106104425750506100c7565b5f82820155600101610434565b5f9150610426565b90607f16906100b5565b5f80fd5b601f909101601f19168101906001600160401b0382119082101761036657604052565b6001600160401b03811161036657601f01601f191660200190565b81601f82011215610461578051906104ba82610488565b926104c86040519485610465565b8284526020838301011161046157815f9260208093018386015e8301015290565b601f815111610514576020815191015160208210610505571790565b5f198260200360031b1b161790565b604460209160405192839163305a27a960e01b83528160048401528051918291826024860152018484015e5f828201840152601f01601f19168101030190fdfe60808060405260033611610011575f80fd5b5f3560e01c90816306fdde031461098a575080630754617214610962578063095ea7b31461092e57806318160ddd146109115780631e9a69501461087a57806323b872dd146107d4578063313ce567146107b95780633644e5151461079757806340c10f191461070e57806370a08231146106d35780637ecebe001461069757806384b0196e1461058557806395d89b411461047957806396c1e522146103dd578063a9059cbb146103a0578063d505accf14610250578063dd62ed3e146101ee578063e01940f3146101ad5763fca3b5aa146100ec575f80fd5b346101a95760203660031901126101a9576004356001600160a01b038116908190036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610194575b61018157600880546001600160a01b031916821790557f726b590ef91a8c76ad05bbe91a57ef84605276528f49cd47d787f558a4e755b65f80a2005b631b0e18f960e11b5f523360045260245ffd5b506008546001600160a01b0316331415610145565b5f80fd5b346101a95760203660031901126101a9576004356001600160a01b038116908190036101a9575f526009602052602060ff60405f2054166040519015158152f35b346101a95760403660031901126101a9576004356001600160a01b038116908190036101a957602435906001600160a01b03821682036101a9575f52600160205260405f209060018060a01b03165f52602052602060405f2054604051908152f35b346101a95760e03660031901126101a9576004356001600160a01b038116908181036101a9576024356001600160a01b038116929091908383036101a957604435936084359060643560ff831683036101a95780421161038e57916103519161035a93855f52600760205260405f20908154916001830190556040519160208301937f6e71edae12b1b97f4d1f60370fef10105fa2faae0126114a169c64845d6126c9855288604085015260608401528a608084015260a083015260c082015260c0815261031f60e082610a66565b51902061032a610b02565b906040519161190160f01b83526002830152602282015260c43591604260a4359220610df1565b90929192610e74565b6001600160a01b0316818103610379576103776001868686610c1e565b005b6325c0072360e11b5f5260045260245260445ffd5b63313c898160e11b5f5260045260245ffd5b346101a95760403660031901126101a9576004356001600160a01b03811681036101a9576103d2906024359033610ad7565b602060405160018152f35b346101a95760403660031901126101a9576004356001600160a01b038116908190036101a957602435908115158092036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610464575b610181575f52600960205260405f209060ff801983541691161790555f80f35b506008546001600160a01b0316331415610444565b346101a9575f3660031901126101a9576040515f6004548060011c9060018116801561057b575b6020831081146105675782855290811561054357506001146104e5575b6104e1836104cd81850382610a66565b604051918291602083526020830190610a42565b0390f35b60045f9081527f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b939250905b808210610529575090915081016020016104cd6104bd565b919260018160209254838588010152019101909291610511565b60ff191660208086019190915291151560051b840190910191506104cd90506104bd565b634e487b7160e01b5f52602260045260245ffd5b91607f16916104a0565b346101a9575f3660031901126101a9576105be7f0000000000000000000000000000000000000000000000000000000000000000610d9c565b6105e77f0000000000000000000000000000000000000000000000000000000000000000610d9c565b6040516105f5602082610a66565b5f8152610629929160208083019291610637905f368637604051968796600f60f81b885260e08589015260e0880190610a42565b908682036040880152610a42565b914660608601523060808601525f60a086015284830360c086015251918281520191905f5b81811061066a575050500390f35b825184528594506020938401939092019160010161065c565b634e487b7160e01b5f52604160045260245ffd5b346101a95760203660031901126101a9576004356001600160a01b038116908190036101a9575f526007602052602060405f2054604051908152f35b346101a95760203660031901126101a9576004356001600160a01b038116908190036101a9575f525f602052602060405f2054604051908152f35b346101a95760403660031901126101a9576004356001600160a01b03811681036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610782575b6101815761077860209160243590610a87565b6040519015158152f35b506008546001600160a01b0316331415610765565b346101a9575f3660031901126101a95760206107b1610b02565b604051908152f35b346101a9575f3660031901126101a957602060405160068152f35b346101a95760603660031901126101a9576004356001600160a01b0381168082036101a9576024356001600160a01b03811681036101a957604435915f52600160205260405f2060018060a01b0333165f5260205260405f2054925f198410610842575b6103d29350610ad7565b82841061085f5761085a5f846103d296033384610c1e565b610838565b8284637dc7a0d960e11b5f523360045260245260445260645ffd5b346101a95760403660031901126101a9576004356001600160a01b0381168082036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03161415806108fc575b61018157156108e957610377905f60243591610cb3565b634b637e8f60e11b5f525f60045260245ffd5b506008546001600160a01b03163314156108d2565b346101a9575f3660031901126101a9576020600254604051908152f35b346101a95760403660031901126101a9576004356001600160a01b03811681036101a95760016103d2916024359033610c1e565b346101a9575f3660031901126101a9576008546040516001600160a01b039091168152602090f35b346101a9575f3660031901126101a9575f6003548060011c90600181168015610a38575b6020831081146105675782855290811561054357506001146109da576104e1836104cd81850382610a66565b60035f9081527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b939250905b808210610a1e575090915081016020016104cd6104bd565b919260018160209254838588010152019101909291610a06565b91607f16916109ae565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b90601f801991011681019081106001600160401b0382111761068357604052565b6001600160a01b0381165f8181526009602052604090205491929160ff16610ad05715610abd57610ab8915f610cb3565b600190565b63ec442f0560e01b5f525f60045260245ffd5b5050505f90565b91906001600160a01b038316156108e9576001600160a01b03811615610abd57610b0092610cb3565b565b307f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03161480610bf5575b15610b5d577f000000000000000000000000000000000000000000000000000000000000000090565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527f000000000000000000000000000000000000000000000000000000000000000060408201527f000000000000000000000000000000000000000000000000000000000000000060608201524660808201523060a082015260a08152610bef60c082610a66565b51902090565b507f00000000000000000000000000000000000000000000000000000000000000004614610b34565b6001600160a01b031691908215610ca0576001600160a01b0316928315610c8d57825f52600160205260405f20845f526020528160405f2055610c6057505050565b60207f8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b92591604051908152a3565b634a1406b160e11b5f525f60045260245ffd5b63e602df0560e01b5f525f60045260245ffd5b6001600160a01b03169081610d2f57600254838101809111610d1b575f516020610ee95f395f51905f52916020916002555b6001600160a01b03169384610d065780600254036002555b604051908152a3565b845f525f825260405f20818154019055610cfd565b634e487b7160e01b5f52601160045260245ffd5b815f525f60205260405f2054838110610d66575f516020610ee95f395f51905f529184602092855f525f84520360405f2055610ce5565b91905063391434e360e21b5f5260045260245260445260645ffd5b6001600160401b03811161068357601f01601f191660200190565b60ff811690601f8211610de257610db36020610d81565b91610dc16040519384610a66565b60208352610dcf6020610d81565b602084019190601f190136833783525290565b632cd44ac360e21b5f5260045ffd5b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411610e69579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610e5e575f516001600160a01b03811615610e5457905f905f90565b505f906001905f90565b6040513d5f823e3d90fd5b5050505f9160039190565b6004811015610ed45780610e86575050565b60018103610e9d5763f645eedf60e01b5f5260045ffd5b60028103610eb8575063fce698f760e01b5f5260045260245ffd5b600314610ec25750565b6335e2f38360e21b5f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffdfeddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef",
}

// BackedToken is an auto generated Go binding around an Ethereum contract.
type BackedToken struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *BackedToken) GetABI() abi.ABI {
	return c.abi
}

// NewBackedToken creates a new instance of BackedToken.
func NewBackedToken() *BackedToken {
	parsed, err := BackedTokenMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &BackedToken{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *BackedToken) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(string name_, string symbol_) returns()
func (backedToken *BackedToken) PackConstructor(name_ string, symbol_ string) []byte {
	enc, err := backedToken.abi.Pack("", name_, symbol_)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackDOMAINSEPARATOR is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3644e515.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function DOMAIN_SEPARATOR() view returns(bytes32)
func (backedToken *BackedToken) PackDOMAINSEPARATOR() []byte {
	enc, err := backedToken.abi.Pack("DOMAIN_SEPARATOR")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDOMAINSEPARATOR is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3644e515.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function DOMAIN_SEPARATOR() view returns(bytes32)
func (backedToken *BackedToken) TryPackDOMAINSEPARATOR() ([]byte, error) {
	return backedToken.abi.Pack("DOMAIN_SEPARATOR")
}

// UnpackDOMAINSEPARATOR is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x3644e515.
//
// Solidity: function DOMAIN_SEPARATOR() view returns(bytes32)
func (backedToken *BackedToken) UnpackDOMAINSEPARATOR(data []byte) ([32]byte, error) {
	out, err := backedToken.abi.Unpack("DOMAIN_SEPARATOR", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdd62ed3e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (backedToken *BackedToken) PackAllowance(owner common.Address, spender common.Address) []byte {
	enc, err := backedToken.abi.Pack("allowance", owner, spender)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdd62ed3e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (backedToken *BackedToken) TryPackAllowance(owner common.Address, spender common.Address) ([]byte, error) {
	return backedToken.abi.Pack("allowance", owner, spender)
}

// UnpackAllowance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xdd62ed3e.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (backedToken *BackedToken) UnpackAllowance(data []byte) (*big.Int, error) {
	out, err := backedToken.abi.Unpack("allowance", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackApprove is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x095ea7b3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (backedToken *BackedToken) PackApprove(spender common.Address, value *big.Int) []byte {
	enc, err := backedToken.abi.Pack("approve", spender, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackApprove is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x095ea7b3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (backedToken *BackedToken) TryPackApprove(spender common.Address, value *big.Int) ([]byte, error) {
	return backedToken.abi.Pack("approve", spender, value)
}

// UnpackApprove is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x095ea7b3.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (backedToken *BackedToken) UnpackApprove(data []byte) (bool, error) {
	out, err := backedToken.abi.Unpack("approve", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackBalanceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x70a08231.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (backedToken *BackedToken) PackBalanceOf(account common.Address) []byte {
	enc, err := backedToken.abi.Pack("balanceOf", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBalanceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x70a08231.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (backedToken *BackedToken) TryPackBalanceOf(account common.Address) ([]byte, error) {
	return backedToken.abi.Pack("balanceOf", account)
}

// UnpackBalanceOf is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x70a08231.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (backedToken *BackedToken) UnpackBalanceOf(data []byte) (*big.Int, error) {
	out, err := backedToken.abi.Unpack("balanceOf", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackDecimals is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313ce567.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function decimals() pure returns(uint8)
func (backedToken *BackedToken) PackDecimals() []byte {
	enc, err := backedToken.abi.Pack("decimals")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDecimals is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313ce567.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function decimals() pure returns(uint8)
func (backedToken *BackedToken) TryPackDecimals() ([]byte, error) {
	return backedToken.abi.Pack("decimals")
}

// UnpackDecimals is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x313ce567.
//
// Solidity: function decimals() pure returns(uint8)
func (backedToken *BackedToken) UnpackDecimals(data []byte) (uint8, error) {
	out, err := backedToken.abi.Unpack("decimals", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x40c10f19.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function mint(address to, uint256 amount) returns(bool minted)
func (backedToken *BackedToken) PackMint(to common.Address, amount *big.Int) []byte {
	enc, err := backedToken.abi.Pack("mint", to, amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x40c10f19.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function mint(address to, uint256 amount) returns(bool minted)
func (backedToken *BackedToken) TryPackMint(to common.Address, amount *big.Int) ([]byte, error) {
	return backedToken.abi.Pack("mint", to, amount)
}

// UnpackMint is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x40c10f19.
//
// Solidity: function mint(address to, uint256 amount) returns(bool minted)
func (backedToken *BackedToken) UnpackMint(data []byte) (bool, error) {
	out, err := backedToken.abi.Unpack("mint", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackMinter is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07546172.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function minter() view returns(address)
func (backedToken *BackedToken) PackMinter() []byte {
	enc, err := backedToken.abi.Pack("minter")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMinter is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07546172.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function minter() view returns(address)
func (backedToken *BackedToken) TryPackMinter() ([]byte, error) {
	return backedToken.abi.Pack("minter")
}

// UnpackMinter is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x07546172.
//
// Solidity: function minter() view returns(address)
func (backedToken *BackedToken) UnpackMinter(data []byte) (common.Address, error) {
	out, err := backedToken.abi.Unpack("minter", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackName is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x06fdde03.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function name() view returns(string)
func (backedToken *BackedToken) PackName() []byte {
	enc, err := backedToken.abi.Pack("name")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackName is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x06fdde03.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function name() view returns(string)
func (backedToken *BackedToken) TryPackName() ([]byte, error) {
	return backedToken.abi.Pack("name")
}

// UnpackName is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x06fdde03.
//
// Solidity: function name() view returns(string)
func (backedToken *BackedToken) UnpackName(data []byte) (string, error) {
	out, err := backedToken.abi.Unpack("name", data)
	if err != nil {
		return *new(string), err
	}
	out0 := *abi.ConvertType(out[0], new(string)).(*string)
	return out0, nil
}

// PackNonces is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7ecebe00.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function nonces(address owner) view returns(uint256)
func (backedToken *BackedToken) PackNonces(owner common.Address) []byte {
	enc, err := backedToken.abi.Pack("nonces", owner)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackNonces is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7ecebe00.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function nonces(address owner) view returns(uint256)
func (backedToken *BackedToken) TryPackNonces(owner common.Address) ([]byte, error) {
	return backedToken.abi.Pack("nonces", owner)
}

// UnpackNonces is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x7ecebe00.
//
// Solidity: function nonces(address owner) view returns(uint256)
func (backedToken *BackedToken) UnpackNonces(data []byte) (*big.Int, error) {
	out, err := backedToken.abi.Unpack("nonces", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackPermit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd505accf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function permit(address owner, address spender, uint256 value, uint256 deadline, uint8 v, bytes32 r, bytes32 s) returns()
func (backedToken *BackedToken) PackPermit(owner common.Address, spender common.Address, value *big.Int, deadline *big.Int, v uint8, r [32]byte, s [32]byte) []byte {
	enc, err := backedToken.abi.Pack("permit", owner, spender, value, deadline, v, r, s)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPermit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd505accf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function permit(address owner, address spender, uint256 value, uint256 deadline, uint8 v, bytes32 r, bytes32 s) returns()
func (backedToken *BackedToken) TryPackPermit(owner common.Address, spender common.Address, value *big.Int, deadline *big.Int, v uint8, r [32]byte, s [32]byte) ([]byte, error) {
	return backedToken.abi.Pack("permit", owner, spender, value, deadline, v, r, s)
}

// PackRedeem is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1e9a6950.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function redeem(address from, uint256 amount) returns()
func (backedToken *BackedToken) PackRedeem(from common.Address, amount *big.Int) []byte {
	enc, err := backedToken.abi.Pack("redeem", from, amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRedeem is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1e9a6950.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function redeem(address from, uint256 amount) returns()
func (backedToken *BackedToken) TryPackRedeem(from common.Address, amount *big.Int) ([]byte, error) {
	return backedToken.abi.Pack("redeem", from, amount)
}

// PackRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe01940f3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function refused(address account) view returns(bool)
func (backedToken *BackedToken) PackRefused(account common.Address) []byte {
	enc, err := backedToken.abi.Pack("refused", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe01940f3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function refused(address account) view returns(bool)
func (backedToken *BackedToken) TryPackRefused(account common.Address) ([]byte, error) {
	return backedToken.abi.Pack("refused", account)
}

// UnpackRefused is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe01940f3.
//
// Solidity: function refused(address account) view returns(bool)
func (backedToken *BackedToken) UnpackRefused(data []byte) (bool, error) {
	out, err := backedToken.abi.Unpack("refused", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackSetMinter is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfca3b5aa.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setMinter(address successor) returns()
func (backedToken *BackedToken) PackSetMinter(successor common.Address) []byte {
	enc, err := backedToken.abi.Pack("setMinter", successor)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetMinter is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfca3b5aa.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setMinter(address successor) returns()
func (backedToken *BackedToken) TryPackSetMinter(successor common.Address) ([]byte, error) {
	return backedToken.abi.Pack("setMinter", successor)
}

// PackSetRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x96c1e522.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setRefused(address account, bool isRefused) returns()
func (backedToken *BackedToken) PackSetRefused(account common.Address, isRefused bool) []byte {
	enc, err := backedToken.abi.Pack("setRefused", account, isRefused)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x96c1e522.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setRefused(address account, bool isRefused) returns()
func (backedToken *BackedToken) TryPackSetRefused(account common.Address, isRefused bool) ([]byte, error) {
	return backedToken.abi.Pack("setRefused", account, isRefused)
}

// PackSymbol is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x95d89b41.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function symbol() view returns(string)
func (backedToken *BackedToken) PackSymbol() []byte {
	enc, err := backedToken.abi.Pack("symbol")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSymbol is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x95d89b41.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function symbol() view returns(string)
func (backedToken *BackedToken) TryPackSymbol() ([]byte, error) {
	return backedToken.abi.Pack("symbol")
}

// UnpackSymbol is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x95d89b41.
//
// Solidity: function symbol() view returns(string)
func (backedToken *BackedToken) UnpackSymbol(data []byte) (string, error) {
	out, err := backedToken.abi.Unpack("symbol", data)
	if err != nil {
		return *new(string), err
	}
	out0 := *abi.ConvertType(out[0], new(string)).(*string)
	return out0, nil
}

// PackTotalSupply is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18160ddd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function totalSupply() view returns(uint256)
func (backedToken *BackedToken) PackTotalSupply() []byte {
	enc, err := backedToken.abi.Pack("totalSupply")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTotalSupply is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18160ddd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function totalSupply() view returns(uint256)
func (backedToken *BackedToken) TryPackTotalSupply() ([]byte, error) {
	return backedToken.abi.Pack("totalSupply")
}

// UnpackTotalSupply is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x18160ddd.
//
// Solidity: function totalSupply() view returns(uint256)
func (backedToken *BackedToken) UnpackTotalSupply(data []byte) (*big.Int, error) {
	out, err := backedToken.abi.Unpack("totalSupply", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackTransfer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa9059cbb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (backedToken *BackedToken) PackTransfer(to common.Address, value *big.Int) []byte {
	enc, err := backedToken.abi.Pack("transfer", to, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransfer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa9059cbb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (backedToken *BackedToken) TryPackTransfer(to common.Address, value *big.Int) ([]byte, error) {
	return backedToken.abi.Pack("transfer", to, value)
}

// UnpackTransfer is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xa9059cbb.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (backedToken *BackedToken) UnpackTransfer(data []byte) (bool, error) {
	out, err := backedToken.abi.Unpack("transfer", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackTransferFrom is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x23b872dd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (backedToken *BackedToken) PackTransferFrom(from common.Address, to common.Address, value *big.Int) []byte {
	enc, err := backedToken.abi.Pack("transferFrom", from, to, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransferFrom is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x23b872dd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (backedToken *BackedToken) TryPackTransferFrom(from common.Address, to common.Address, value *big.Int) ([]byte, error) {
	return backedToken.abi.Pack("transferFrom", from, to, value)
}

// UnpackTransferFrom is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x23b872dd.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (backedToken *BackedToken) UnpackTransferFrom(data []byte) (bool, error) {
	out, err := backedToken.abi.Unpack("transferFrom", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// BackedTokenApproval represents a Approval event raised by the BackedToken contract.
type BackedTokenApproval struct {
	Owner   common.Address
	Spender common.Address
	Value   *big.Int
	Raw     *types.Log // Blockchain specific contextual infos
}

const BackedTokenApprovalEventName = "Approval"

// ContractEventName returns the user-defined event name.
func (BackedTokenApproval) ContractEventName() string {
	return BackedTokenApprovalEventName
}

// UnpackApprovalEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Approval(address indexed owner, address indexed spender, uint256 value)
func (backedToken *BackedToken) UnpackApprovalEvent(log *types.Log) (*BackedTokenApproval, error) {
	event := "Approval"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != backedToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(BackedTokenApproval)
	if len(log.Data) > 0 {
		if err := backedToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range backedToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// BackedTokenEIP712DomainChanged represents a EIP712DomainChanged event raised by the BackedToken contract.
type BackedTokenEIP712DomainChanged struct {
	Raw *types.Log // Blockchain specific contextual infos
}

const BackedTokenEIP712DomainChangedEventName = "EIP712DomainChanged"

// ContractEventName returns the user-defined event name.
func (BackedTokenEIP712DomainChanged) ContractEventName() string {
	return BackedTokenEIP712DomainChangedEventName
}

// UnpackEIP712DomainChangedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event EIP712DomainChanged()
func (backedToken *BackedToken) UnpackEIP712DomainChangedEvent(log *types.Log) (*BackedTokenEIP712DomainChanged, error) {
	event := "EIP712DomainChanged"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != backedToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(BackedTokenEIP712DomainChanged)
	if len(log.Data) > 0 {
		if err := backedToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range backedToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// BackedTokenMinterSet represents a MinterSet event raised by the BackedToken contract.
type BackedTokenMinterSet struct {
	Minter common.Address
	Raw    *types.Log // Blockchain specific contextual infos
}

const BackedTokenMinterSetEventName = "MinterSet"

// ContractEventName returns the user-defined event name.
func (BackedTokenMinterSet) ContractEventName() string {
	return BackedTokenMinterSetEventName
}

// UnpackMinterSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event MinterSet(address indexed minter)
func (backedToken *BackedToken) UnpackMinterSetEvent(log *types.Log) (*BackedTokenMinterSet, error) {
	event := "MinterSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != backedToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(BackedTokenMinterSet)
	if len(log.Data) > 0 {
		if err := backedToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range backedToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// BackedTokenTransfer represents a Transfer event raised by the BackedToken contract.
type BackedTokenTransfer struct {
	From  common.Address
	To    common.Address
	Value *big.Int
	Raw   *types.Log // Blockchain specific contextual infos
}

const BackedTokenTransferEventName = "Transfer"

// ContractEventName returns the user-defined event name.
func (BackedTokenTransfer) ContractEventName() string {
	return BackedTokenTransferEventName
}

// UnpackTransferEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Transfer(address indexed from, address indexed to, uint256 value)
func (backedToken *BackedToken) UnpackTransferEvent(log *types.Log) (*BackedTokenTransfer, error) {
	event := "Transfer"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != backedToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(BackedTokenTransfer)
	if len(log.Data) > 0 {
		if err := backedToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range backedToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (backedToken *BackedToken) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ECDSAInvalidSignature"].ID.Bytes()[:4]) {
		return backedToken.UnpackECDSAInvalidSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ECDSAInvalidSignatureLength"].ID.Bytes()[:4]) {
		return backedToken.UnpackECDSAInvalidSignatureLengthError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ECDSAInvalidSignatureS"].ID.Bytes()[:4]) {
		return backedToken.UnpackECDSAInvalidSignatureSError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC20InsufficientAllowance"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC20InsufficientAllowanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC20InsufficientBalance"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC20InsufficientBalanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC20InvalidApprover"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC20InvalidApproverError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC20InvalidReceiver"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC20InvalidReceiverError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC20InvalidSender"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC20InvalidSenderError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC20InvalidSpender"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC20InvalidSpenderError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC2612ExpiredSignature"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC2612ExpiredSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["ERC2612InvalidSigner"].ID.Bytes()[:4]) {
		return backedToken.UnpackERC2612InvalidSignerError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["InvalidAccountNonce"].ID.Bytes()[:4]) {
		return backedToken.UnpackInvalidAccountNonceError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["InvalidShortString"].ID.Bytes()[:4]) {
		return backedToken.UnpackInvalidShortStringError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["NotMinter"].ID.Bytes()[:4]) {
		return backedToken.UnpackNotMinterError(raw[4:])
	}
	if bytes.Equal(raw[:4], backedToken.abi.Errors["StringTooLong"].ID.Bytes()[:4]) {
		return backedToken.UnpackStringTooLongError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// BackedTokenECDSAInvalidSignature represents a ECDSAInvalidSignature error raised by the BackedToken contract.
type BackedTokenECDSAInvalidSignature struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignature()
func BackedTokenECDSAInvalidSignatureErrorID() common.Hash {
	return common.HexToHash("0xf645eedf0193584640b6b90cb9477e4c95b98636c148a891d4c0a146dc46e75a")
}

// UnpackECDSAInvalidSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignature()
func (backedToken *BackedToken) UnpackECDSAInvalidSignatureError(raw []byte) (*BackedTokenECDSAInvalidSignature, error) {
	out := new(BackedTokenECDSAInvalidSignature)
	if err := backedToken.abi.UnpackIntoInterface(out, "ECDSAInvalidSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenECDSAInvalidSignatureLength represents a ECDSAInvalidSignatureLength error raised by the BackedToken contract.
type BackedTokenECDSAInvalidSignatureLength struct {
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func BackedTokenECDSAInvalidSignatureLengthErrorID() common.Hash {
	return common.HexToHash("0xfce698f7e8e5342cd615f641317bc45fe7e1e4a8b0a14dd1383ff8dc9c41917f")
}

// UnpackECDSAInvalidSignatureLengthError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func (backedToken *BackedToken) UnpackECDSAInvalidSignatureLengthError(raw []byte) (*BackedTokenECDSAInvalidSignatureLength, error) {
	out := new(BackedTokenECDSAInvalidSignatureLength)
	if err := backedToken.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureLength", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenECDSAInvalidSignatureS represents a ECDSAInvalidSignatureS error raised by the BackedToken contract.
type BackedTokenECDSAInvalidSignatureS struct {
	S [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func BackedTokenECDSAInvalidSignatureSErrorID() common.Hash {
	return common.HexToHash("0xd78bce0cccb935155ed6428d1c13e50b7f3550fd2b66b9fe266006fea4a5e1eb")
}

// UnpackECDSAInvalidSignatureSError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func (backedToken *BackedToken) UnpackECDSAInvalidSignatureSError(raw []byte) (*BackedTokenECDSAInvalidSignatureS, error) {
	out := new(BackedTokenECDSAInvalidSignatureS)
	if err := backedToken.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureS", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC20InsufficientAllowance represents a ERC20InsufficientAllowance error raised by the BackedToken contract.
type BackedTokenERC20InsufficientAllowance struct {
	Spender   common.Address
	Allowance *big.Int
	Needed    *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InsufficientAllowance(address spender, uint256 allowance, uint256 needed)
func BackedTokenERC20InsufficientAllowanceErrorID() common.Hash {
	return common.HexToHash("0xfb8f41b23e99d2101d86da76cdfa87dd51c82ed07d3cb62cbc473e469dbc75c3")
}

// UnpackERC20InsufficientAllowanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InsufficientAllowance(address spender, uint256 allowance, uint256 needed)
func (backedToken *BackedToken) UnpackERC20InsufficientAllowanceError(raw []byte) (*BackedTokenERC20InsufficientAllowance, error) {
	out := new(BackedTokenERC20InsufficientAllowance)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC20InsufficientAllowance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC20InsufficientBalance represents a ERC20InsufficientBalance error raised by the BackedToken contract.
type BackedTokenERC20InsufficientBalance struct {
	Sender  common.Address
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed)
func BackedTokenERC20InsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xe450d38cd8d9f7d95077d567d60ed49c7254716e6ad08fc9872816c97e0ffec6")
}

// UnpackERC20InsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed)
func (backedToken *BackedToken) UnpackERC20InsufficientBalanceError(raw []byte) (*BackedTokenERC20InsufficientBalance, error) {
	out := new(BackedTokenERC20InsufficientBalance)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC20InsufficientBalance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC20InvalidApprover represents a ERC20InvalidApprover error raised by the BackedToken contract.
type BackedTokenERC20InvalidApprover struct {
	Approver common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidApprover(address approver)
func BackedTokenERC20InvalidApproverErrorID() common.Hash {
	return common.HexToHash("0xe602df05cc75712490294c6c104ab7c17f4030363910a7a2626411c6d3118847")
}

// UnpackERC20InvalidApproverError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidApprover(address approver)
func (backedToken *BackedToken) UnpackERC20InvalidApproverError(raw []byte) (*BackedTokenERC20InvalidApprover, error) {
	out := new(BackedTokenERC20InvalidApprover)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC20InvalidApprover", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC20InvalidReceiver represents a ERC20InvalidReceiver error raised by the BackedToken contract.
type BackedTokenERC20InvalidReceiver struct {
	Receiver common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidReceiver(address receiver)
func BackedTokenERC20InvalidReceiverErrorID() common.Hash {
	return common.HexToHash("0xec442f055133b72f3b2f9f0bb351c406b178527de2040a7d1feb4e058771f613")
}

// UnpackERC20InvalidReceiverError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidReceiver(address receiver)
func (backedToken *BackedToken) UnpackERC20InvalidReceiverError(raw []byte) (*BackedTokenERC20InvalidReceiver, error) {
	out := new(BackedTokenERC20InvalidReceiver)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC20InvalidReceiver", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC20InvalidSender represents a ERC20InvalidSender error raised by the BackedToken contract.
type BackedTokenERC20InvalidSender struct {
	Sender common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidSender(address sender)
func BackedTokenERC20InvalidSenderErrorID() common.Hash {
	return common.HexToHash("0x96c6fd1edd0cd6ef7ff0ecc0facdf53148dc0048b57fe58af65755250a7a96bd")
}

// UnpackERC20InvalidSenderError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidSender(address sender)
func (backedToken *BackedToken) UnpackERC20InvalidSenderError(raw []byte) (*BackedTokenERC20InvalidSender, error) {
	out := new(BackedTokenERC20InvalidSender)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC20InvalidSender", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC20InvalidSpender represents a ERC20InvalidSpender error raised by the BackedToken contract.
type BackedTokenERC20InvalidSpender struct {
	Spender common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidSpender(address spender)
func BackedTokenERC20InvalidSpenderErrorID() common.Hash {
	return common.HexToHash("0x94280d62c347d8d9f4d59a76ea321452406db88df38e0c9da304f58b57b373a2")
}

// UnpackERC20InvalidSpenderError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidSpender(address spender)
func (backedToken *BackedToken) UnpackERC20InvalidSpenderError(raw []byte) (*BackedTokenERC20InvalidSpender, error) {
	out := new(BackedTokenERC20InvalidSpender)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC20InvalidSpender", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC2612ExpiredSignature represents a ERC2612ExpiredSignature error raised by the BackedToken contract.
type BackedTokenERC2612ExpiredSignature struct {
	Deadline *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC2612ExpiredSignature(uint256 deadline)
func BackedTokenERC2612ExpiredSignatureErrorID() common.Hash {
	return common.HexToHash("0x627913023c184eaad13735d5a3d2657ae76ec9a872a70e0fc57522ef1a114d58")
}

// UnpackERC2612ExpiredSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC2612ExpiredSignature(uint256 deadline)
func (backedToken *BackedToken) UnpackERC2612ExpiredSignatureError(raw []byte) (*BackedTokenERC2612ExpiredSignature, error) {
	out := new(BackedTokenERC2612ExpiredSignature)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC2612ExpiredSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenERC2612InvalidSigner represents a ERC2612InvalidSigner error raised by the BackedToken contract.
type BackedTokenERC2612InvalidSigner struct {
	Signer common.Address
	Owner  common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC2612InvalidSigner(address signer, address owner)
func BackedTokenERC2612InvalidSignerErrorID() common.Hash {
	return common.HexToHash("0x4b800e463b323b1d856edf9dec70329a639d13874a57f5c28219ff57128756db")
}

// UnpackERC2612InvalidSignerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC2612InvalidSigner(address signer, address owner)
func (backedToken *BackedToken) UnpackERC2612InvalidSignerError(raw []byte) (*BackedTokenERC2612InvalidSigner, error) {
	out := new(BackedTokenERC2612InvalidSigner)
	if err := backedToken.abi.UnpackIntoInterface(out, "ERC2612InvalidSigner", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenInvalidAccountNonce represents a InvalidAccountNonce error raised by the BackedToken contract.
type BackedTokenInvalidAccountNonce struct {
	Account      common.Address
	CurrentNonce *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidAccountNonce(address account, uint256 currentNonce)
func BackedTokenInvalidAccountNonceErrorID() common.Hash {
	return common.HexToHash("0x752d88c0de02638abf10e8e31861e4c68dc1f3a1e7d840e580683f2c282bfc7a")
}

// UnpackInvalidAccountNonceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidAccountNonce(address account, uint256 currentNonce)
func (backedToken *BackedToken) UnpackInvalidAccountNonceError(raw []byte) (*BackedTokenInvalidAccountNonce, error) {
	out := new(BackedTokenInvalidAccountNonce)
	if err := backedToken.abi.UnpackIntoInterface(out, "InvalidAccountNonce", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenInvalidShortString represents a InvalidShortString error raised by the BackedToken contract.
type BackedTokenInvalidShortString struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidShortString()
func BackedTokenInvalidShortStringErrorID() common.Hash {
	return common.HexToHash("0xb3512b0c6163e5f0bafab72bb631b9d58cd7a731b082f910338aa21c83d5c274")
}

// UnpackInvalidShortStringError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidShortString()
func (backedToken *BackedToken) UnpackInvalidShortStringError(raw []byte) (*BackedTokenInvalidShortString, error) {
	out := new(BackedTokenInvalidShortString)
	if err := backedToken.abi.UnpackIntoInterface(out, "InvalidShortString", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenNotMinter represents a NotMinter error raised by the BackedToken contract.
type BackedTokenNotMinter struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotMinter(address caller)
func BackedTokenNotMinterErrorID() common.Hash {
	return common.HexToHash("0x361c31f27e729a8322ec0a67a437cd1a685fbc0124c358ce2bac49ea8a779111")
}

// UnpackNotMinterError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotMinter(address caller)
func (backedToken *BackedToken) UnpackNotMinterError(raw []byte) (*BackedTokenNotMinter, error) {
	out := new(BackedTokenNotMinter)
	if err := backedToken.abi.UnpackIntoInterface(out, "NotMinter", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// BackedTokenStringTooLong represents a StringTooLong error raised by the BackedToken contract.
type BackedTokenStringTooLong struct {
	Str string
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error StringTooLong(string str)
func BackedTokenStringTooLongErrorID() common.Hash {
	return common.HexToHash("0x305a27a93f8e33b7392df0a0f91d6fc63847395853c45991eec52dbf24d72381")
}

// UnpackStringTooLongError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error StringTooLong(string str)
func (backedToken *BackedToken) UnpackStringTooLongError(raw []byte) (*BackedTokenStringTooLong, error) {
	out := new(BackedTokenStringTooLong)
	if err := backedToken.abi.UnpackIntoInterface(out, "StringTooLong", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenMetaData contains all meta data concerning the DollarToken contract.
var DollarTokenMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"internalType\":\"address\",\"name\":\"issuer\",\"type\":\"address\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"DOMAIN_SEPARATOR\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"}],\"name\":\"allowance\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"approve\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"authorizer\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"}],\"name\":\"authorizationState\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"balanceOf\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"blacklist\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"authorizer\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"},{\"internalType\":\"uint8\",\"name\":\"v\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"r\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"cancelAuthorization\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"decimals\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"pure\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"isBlacklisted\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"mint\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"name\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"nonces\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"owner\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"paused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"deadline\",\"type\":\"uint256\"},{\"internalType\":\"uint8\",\"name\":\"v\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"r\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"permit\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validAfter\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"name\":\"receiveWithAuthorization\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validAfter\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"},{\"internalType\":\"uint8\",\"name\":\"v\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"r\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"receiveWithAuthorization\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"renounceOwnership\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"symbol\",\"outputs\":[{\"internalType\":\"string\",\"name\":\"\",\"type\":\"string\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"totalSupply\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"transfer\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"transferFrom\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newOwner\",\"type\":\"address\"}],\"name\":\"transferOwnership\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validAfter\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"},{\"internalType\":\"uint8\",\"name\":\"v\",\"type\":\"uint8\"},{\"internalType\":\"bytes32\",\"name\":\"r\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"transferWithAuthorization\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"unBlacklist\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"unpause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"Approval\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"authorizer\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"}],\"name\":\"AuthorizationCanceled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"authorizer\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"}],\"name\":\"AuthorizationUsed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Blacklisted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[],\"name\":\"EIP712DomainChanged\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"previousOwner\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"newOwner\",\"type\":\"address\"}],\"name\":\"OwnershipTransferred\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Paused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"from\",\"type\":\"address\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"to\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"Transfer\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"UnBlacklisted\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"Unpaused\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"AccountBlacklisted\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ECDSAInvalidSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"ECDSAInvalidSignatureLength\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"ECDSAInvalidSignatureS\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"allowance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"ERC20InsufficientAllowance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"ERC20InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"approver\",\"type\":\"address\"}],\"name\":\"ERC20InvalidApprover\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"receiver\",\"type\":\"address\"}],\"name\":\"ERC20InvalidReceiver\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"ERC20InvalidSender\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"spender\",\"type\":\"address\"}],\"name\":\"ERC20InvalidSpender\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"deadline\",\"type\":\"uint256\"}],\"name\":\"ERC2612ExpiredSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"signer\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"ERC2612InvalidSigner\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"validAfter\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"}],\"name\":\"ERC3009InvalidAuthorizationTime\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ERC3009InvalidSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"authorizer\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"nonce\",\"type\":\"bytes32\"}],\"name\":\"ERC3009UsedAuthorization\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"EnforcedPause\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ExpectedPause\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"currentNonce\",\"type\":\"uint256\"}],\"name\":\"InvalidAccountNonce\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"InvalidShortString\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"OwnableInvalidOwner\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"OwnableUnauthorizedAccount\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"string\",\"name\":\"str\",\"type\":\"string\"}],\"name\":\"StringTooLong\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"SupplyTooLarge\",\"type\":\"error\"}]",
	ID:  "220691544a5b47696b707591afd423b56a",
	Bin: "0x61016080604052346104b457602081611c49803803809161002082856104b8565b8339810103126104b457516001600160a01b038116908190036104b457610047600f6104db565b602081016e29ba30b73216b4b7102237b63630b960891b815261006a600f6104db565b906e29ba30b73216b4b7102237b63630b960891b602083015261008d60036104db565b92621554d160ea1b60208501526100a460016104db565b936020850193603160f81b855280519060018060401b0382116103af5760035490600182811c921680156104aa575b60208310146103915781601f849311610434575b50602090601f83116001146103ce575f926103c3575b50508160011b915f199060031b1c1916176003555b8051906001600160401b0382116103af5760045490600182811c921680156103a5575b60208310146103915781601f84931161031b575b50602090601f83116001146102b5575f926102aa575b50508160011b915f199060031b1c1916176004555b61017d81610506565b6101205261018a84610506565b61014052519020918260e05251902080610100524660a0526040519060208201927f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f8452604083015260608201524660808201523060a082015260a081526101f360c0826104b8565b5190206080523060c052801561029757600980546001600160a01b03198116831790915560405191906001600160a01b03167f8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e05f80a36116d79081610572823960805181611062015260a0518161111f015260c0518161102c015260e051816110b1015261010051816110d7015261012051816107bf015261014051816107e80152f35b631e4fbdf760e01b5f525f60045260245ffd5b015190505f8061015f565b60045f9081528281209350601f198516905b81811061030357509084600195949392106102eb575b505050811b01600455610174565b01515f1960f88460031b161c191690555f80806102dd565b929360206001819287860151815501950193016102c7565b828111156101495760045f52909150601f830160051c7f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b60208510610389575b849392601f0160051c82900391015f5b828110610379575050610149565b5f8183015585945060010161036b565b5f915061035b565b634e487b7160e01b5f52602260045260245ffd5b91607f1691610135565b634e487b7160e01b5f52604160045260245ffd5b015190505f806100fd565b60035f9081528281209350601f198516905b81811061041c5750908460019594939210610404575b505050811b01600355610112565b01515f1960f88460031b161c191690555f80806103f6565b929360206001819287860151815501950193016103e0565b828111156100e75760035f52909150601f830160051c7fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b602085106104a2575b849392601f0160051c82900391015f5b8281106104925750506100e7565b5f81830155859450600101610484565b5f9150610474565b91607f16916100d3565b5f80fd5b601f909101601f19168101906001600160401b038211908210176103af57604052565b906001600160401b0382116103af5760405191610502601f8201601f1916602001846104b8565b8252565b601f815111610531576020815191015160208210610522571790565b5f198260200360031b1b161790565b604460209160405192839163305a27a960e01b83528160048401528051918291826024860152018484015e5f828201840152601f01601f19168101030190fdfe60808060405260033611610011575f80fd5b5f3560e01c90816306fdde0314610ddf57508063095ea7b314610dab57806318160ddd14610d8e5780631a89526614610d2057806323b872dd14610c76578063313ce56714610c5b5780633644e51514610c395780633f4ba83a14610bcb57806340c10f1914610ade5780635a049a7014610a095780635c975abb146109e457806370a08231146109a1578063715018a6146109595780637ecebe001461091d5780638456cb59146108bc57806384b0196e146107aa57806388b7ab63146106c05780638da5cb5b1461069857806395d89b411461058c578063a9059cbb1461054f578063d505accf14610429578063dd62ed3e146103c7578063e3ee160e14610347578063e94a0102146102fa578063ef55bec614610245578063f2fde38b146101f5578063f9f92be41461018c5763fe575a871461014f575f80fd5b34610188576020366003190112610188576004356001600160a01b03811681036101885761017e602091610fb1565b6040519015158152f35b5f80fd5b34610188576020366003190112610188576004356001600160a01b03811690819003610188576101ba610fd2565b805f525f60205260405f20600160ff1b81541790557fffa4e6181777692565cf28528fc88fd1516ea86b56da075235fa575af6a4b8555f80a2005b34610188576020366003190112610188576004356001600160a01b03811680820361018857610222610fd2565b15610232576102309061116b565b005b631e4fbdf760e01b5f525f60045260245ffd5b34610188576102b16102a46102966102ba6102ac610264366004610ecf565b949996979c95839c898f93969d839c95968f8f60405196879560208701995f5160206116b75f395f51905f528b610f49565b03601f198101835282610f28565b519020611145565b611445565b909291926114c8565b6001600160a01b03908116908716036102eb57610230956102e6826001600160a01b0381163314610f89565b611245565b631df081fd60e21b5f5260045ffd5b34610188576040366003190112610188576004356001600160a01b03811690819003610188575f52600860205260405f206024355f52602052602060ff60405f2054166040519015158152f35b34610188576102b16102a46102966103ab6102ac610366366004610ecf565b949996979c95839c898f93969d839c95968f8f60405196879560208701997f7c7c6cdb67a18743f49ec6fa9b35f50d52ed05cbed4cc592e13b44501c1a22678b610f49565b6001600160a01b03908116908716036102eb5761023095611245565b34610188576040366003190112610188576004356001600160a01b0381169081900361018857602435906001600160a01b0382168203610188575f52600160205260405f209060018060a01b03165f52602052602060405f2054604051908152f35b346101885760e0366003190112610188576004356001600160a01b03811690818103610188576024356001600160a01b03811692909190838303610188576044359360643560843560ff811681036101885781421161053c57916102b19161050a93855f52600760205260405f20918254926001840190556040519260208401947f6e71edae12b1b97f4d1f60370fef10105fa2faae0126114a169c64845d6126c9865288604086015260608501528a608085015260a084015260c083015260c082526104f760e083610f28565b6102ac60c4359360a43593519020611145565b6001600160a01b03168181036105275761023060018686866113b0565b6325c0072360e11b5f5260045260245260445ffd5b5063313c898160e11b5f5260045260245ffd5b34610188576040366003190112610188576004356001600160a01b038116810361018857610581906024359033611301565b602060405160018152f35b34610188575f366003190112610188576040515f6004548060011c9060018116801561068e575b60208310811461067a5782855290811561065657506001146105f8575b6105f4836105e081850382610f28565b604051918291602083526020830190610e97565b0390f35b60045f9081527f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b939250905b80821061063c575090915081016020016105e06105d0565b919260018160209254838588010152019101909291610624565b60ff191660208086019190915291151560051b840190910191506105e090506105d0565b634e487b7160e01b5f52602260045260245ffd5b91607f16916105b3565b34610188575f366003190112610188576009546040516001600160a01b039091168152602090f35b346101885760e0366003190112610188576004356001600160a01b0381168103610188576024356001600160a01b038116919082810361018857604435606435906084359260a4359460c4356001600160401b03811161018857366023820112156101885780600401356001600160401b038111610188573660248284010111610188578461079084602461079695610786896107788f8f8f6040519a8b95602087019a5f5160206116b75f395f51905f528c610f49565b03601f198101875286610f28565b0192519020611145565b846111a0565b156102eb576102e682610230983314610f89565b34610188575f366003190112610188576107e37f00000000000000000000000000000000000000000000000000000000000000006115be565b61080c7f00000000000000000000000000000000000000000000000000000000000000006115be565b60405161081a602082610f28565b5f815261084e92916020808301929161085c905f368637604051968796600f60f81b885260e08589015260e0880190610e97565b908682036040880152610e97565b914660608601523060808601525f60a086015284830360c086015251918281520191905f5b81811061088f575050500390f35b8251845285945060209384019390920191600101610881565b634e487b7160e01b5f52604160045260245ffd5b34610188575f366003190112610188576108d4610fd2565b6108dc611585565b6009805460ff60a01b1916600160a01b1790556040513381527f62e78cea01bee320cd4e420270b5ea74000d11b0c9f74754ebdbfc544b05a25890602090a1005b34610188576020366003190112610188576004356001600160a01b03811690819003610188575f526007602052602060405f2054604051908152f35b34610188575f36600319011261018857610971610fd2565b600980546001600160a01b031981169091555f906001600160a01b03165f5160206116775f395f51905f528280a3005b34610188576020366003190112610188576004356001600160a01b03811690819003610188575f525f602052602060018060ff1b0360405f205416604051908152f35b34610188575f36600319011261018857602060ff60095460a01c166040519015158152f35b346101885760a0366003190112610188576004356001600160a01b038116808203610188576024359160443560ff81168103610188576102b1610a9f9160405160208101917f158b0a9edf7a828aad02f63cd515c68ef2f50ba807396f6d12842833a1597429835286604083015287606083015260608252610a8c608083610f28565b6102ac6084359360643593519020611145565b6001600160a01b031682036102eb5782610ab891611528565b7f1cdd46ff242716cdaa72d159d339a485b3438398348d68f09d7c8c0a59353d815f80a3005b34610188576040366003190112610188576004356001600160a01b038116908181036101885760243590610b10610fd2565b8215610bb857610b1e611585565b610b275f610fb1565b610ba257610b3490610ff9565b60025490808201809211610b8e5760205f5160206116975f395f51905f52915f9360025584845283825260408420818154019055604051908152a3600254600160ff1b1115610b7f57005b6320dfe2fd60e01b5f5260045ffd5b634e487b7160e01b5f52601160045260245ffd5b63571f7b4960e01b5f9081526004819052602490fd5b63ec442f0560e01b5f525f60045260245ffd5b34610188575f36600319011261018857610be3610fd2565b60095460ff8160a01c1615610c2a5760ff60a01b19166009556040513381527f5db9ee0a495bf2e6ff9c91a7834c1ba4fdd244a5e8aa4e537bd38aeae4b073aa90602090a1005b638dfc202b60e01b5f5260045ffd5b34610188575f366003190112610188576020610c53611029565b604051908152f35b34610188575f36600319011261018857602060405160068152f35b34610188576060366003190112610188576004356001600160a01b038116808203610188576024356001600160a01b03811681036101885760443591610cbb33610ff9565b5f908152600160209081526040808320338452909152902054925f198410610ce8575b6105819350611301565b828410610d0557610d005f84610581960333846113b0565b610cde565b8284637dc7a0d960e11b5f523360045260245260445260645ffd5b34610188576020366003190112610188576004356001600160a01b0381169081900361018857610d4e610fd2565b5f81815260208190526040812080546001600160ff1b031690557f117e3210bb9aa7d9baff172026820255c6f6c30ba8999d1c2fd88e2848137c4e9080a2005b34610188575f366003190112610188576020600254604051908152f35b34610188576040366003190112610188576004356001600160a01b03811681036101885760016105819160243590336113b0565b34610188575f366003190112610188575f6003548060011c90600181168015610e8d575b60208310811461067a578285529081156106565750600114610e2f576105f4836105e081850382610f28565b60035f9081527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b939250905b808210610e73575090915081016020016105e06105d0565b919260018160209254838588010152019101909291610e5b565b91607f1691610e03565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b35906001600160a01b038216820361018857565b908161012091031261018857610ee481610ebb565b91610ef160208301610ebb565b9160408101359160608201359160808101359160a08201359160c081013560ff81168103610188579161010060e083013592013590565b90601f801991011681019081106001600160401b038211176108a857604052565b9081526001600160a01b039182166020820152911660408201526060810191909152608081019190915260a081019190915260c081019190915260e00190565b15610f915750565b63ec442f0560e01b5f9081526001600160a01b0391909116600452602490fd5b6001600160a01b03165f90815260208190526040902054600160ff1b111590565b6009546001600160a01b03163303610fe657565b63118cdaa760e01b5f523360045260245ffd5b61100281610fb1565b6110095750565b63571f7b4960e01b5f9081526001600160a01b0391909116600452602490fd5b307f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316148061111c575b15611084577f000000000000000000000000000000000000000000000000000000000000000090565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527f000000000000000000000000000000000000000000000000000000000000000060408201527f000000000000000000000000000000000000000000000000000000000000000060608201524660808201523060a082015260a0815261111660c082610f28565b51902090565b507f0000000000000000000000000000000000000000000000000000000000000000461461105b565b604290611150611029565b906040519161190160f01b8352600283015260228201522090565b600980546001600160a01b039283166001600160a01b0319821681179092559091165f5160206116775f395f51905f525f80a3565b929190833b6111f157906111b49291611613565b5060048110156111dd571591826111ca57505090565b6001600160a01b03918216911614919050565b634e487b7160e01b5f52602160045260245ffd5b6064835f946020969460405194630b135d3f60e11b8652600486015260406024860152816044860152838501378281018201859052601f01601f191601915afa630b135d3f60e11b5f5114601f3d11161690565b9193959490926001602f1b8782161680155f146112ec5765ffffffffffff61126c42611647565b16901990818316811191826112e0575b5050156112c957506112c79495506112948183611528565b6001600160a01b0382167f98de503528ee59b575ef0c0a2576a82497bfc029a5685b209e9ec333479b10a55f80a3611301565b565b8690634a931c1760e01b5f5260045260245260445ffd5b89161190505f8061127c565b65ffffffffffff6112fc43611647565b61126c565b90916001600160a01b03821691821561139d576001600160a01b038416938415610bb85761133461133992611334611585565b610ff9565b815f525f60205260405f205481811061138457815f5160206116975f395f51905f5292602092855f525f84520360405f2055845f525f825260405f20818154019055604051908152a3565b8263391434e360e21b5f5260045260245260445260645ffd5b634b637e8f60e11b5f525f60045260245ffd5b6001600160a01b031691908215611432576001600160a01b031692831561141f57825f52600160205260405f20845f526020528160405f20556113f257505050565b60207f8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b92591604051908152a3565b634a1406b160e11b5f525f60045260245ffd5b63e602df0560e01b5f525f60045260245ffd5b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b0384116114bd579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa156114b2575f516001600160a01b038116156114a857905f905f90565b505f906001905f90565b6040513d5f823e3d90fd5b5050505f9160039190565b60048110156111dd57806114da575050565b600181036114f15763f645eedf60e01b5f5260045ffd5b6002810361150c575063fce698f760e01b5f5260045260245ffd5b6003146115165750565b6335e2f38360e21b5f5260045260245ffd5b60018060a01b0316805f52600860205260405f20825f5260205260ff60405f205416611570575f52600860205260405f20905f5260205260405f20600160ff19825416179055565b638f7808c160e01b5f5260045260245260445ffd5b60ff60095460a01c1661159457565b63d93c066560e01b5f5260045ffd5b6001600160401b0381116108a857601f01601f191660200190565b60ff811690601f8211611604576115d560206115a3565b916115e36040519384610f28565b602083526115f160206115a3565b602084019190601f190136833783525290565b632cd44ac360e21b5f5260045ffd5b906041830361163d576116369250602081013591604082359201355f1a90611445565b9192909190565b50505f9160029190565b65ffffffffffff811161165f5765ffffffffffff1690565b6306dfcc6560e41b5f52603060045260245260445ffdfe8be0079c531659141344cd1fd0a4f28419497f9722a3daafe3b4186f6b6457e0ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3efd099cc98ef71107a616c4f0f941f04c322d8e254fe26b3c6668db87aae413de8",
}

// DollarToken is an auto generated Go binding around an Ethereum contract.
type DollarToken struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *DollarToken) GetABI() abi.ABI {
	return c.abi
}

// NewDollarToken creates a new instance of DollarToken.
func NewDollarToken() *DollarToken {
	parsed, err := DollarTokenMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &DollarToken{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *DollarToken) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor(address issuer) returns()
func (dollarToken *DollarToken) PackConstructor(issuer common.Address) []byte {
	enc, err := dollarToken.abi.Pack("", issuer)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackDOMAINSEPARATOR is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3644e515.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function DOMAIN_SEPARATOR() view returns(bytes32)
func (dollarToken *DollarToken) PackDOMAINSEPARATOR() []byte {
	enc, err := dollarToken.abi.Pack("DOMAIN_SEPARATOR")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDOMAINSEPARATOR is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3644e515.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function DOMAIN_SEPARATOR() view returns(bytes32)
func (dollarToken *DollarToken) TryPackDOMAINSEPARATOR() ([]byte, error) {
	return dollarToken.abi.Pack("DOMAIN_SEPARATOR")
}

// UnpackDOMAINSEPARATOR is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x3644e515.
//
// Solidity: function DOMAIN_SEPARATOR() view returns(bytes32)
func (dollarToken *DollarToken) UnpackDOMAINSEPARATOR(data []byte) ([32]byte, error) {
	out, err := dollarToken.abi.Unpack("DOMAIN_SEPARATOR", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdd62ed3e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (dollarToken *DollarToken) PackAllowance(owner common.Address, spender common.Address) []byte {
	enc, err := dollarToken.abi.Pack("allowance", owner, spender)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdd62ed3e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (dollarToken *DollarToken) TryPackAllowance(owner common.Address, spender common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("allowance", owner, spender)
}

// UnpackAllowance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xdd62ed3e.
//
// Solidity: function allowance(address owner, address spender) view returns(uint256)
func (dollarToken *DollarToken) UnpackAllowance(data []byte) (*big.Int, error) {
	out, err := dollarToken.abi.Unpack("allowance", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackApprove is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x095ea7b3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (dollarToken *DollarToken) PackApprove(spender common.Address, value *big.Int) []byte {
	enc, err := dollarToken.abi.Pack("approve", spender, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackApprove is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x095ea7b3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (dollarToken *DollarToken) TryPackApprove(spender common.Address, value *big.Int) ([]byte, error) {
	return dollarToken.abi.Pack("approve", spender, value)
}

// UnpackApprove is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x095ea7b3.
//
// Solidity: function approve(address spender, uint256 value) returns(bool)
func (dollarToken *DollarToken) UnpackApprove(data []byte) (bool, error) {
	out, err := dollarToken.abi.Unpack("approve", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackAuthorizationState is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe94a0102.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function authorizationState(address authorizer, bytes32 nonce) view returns(bool)
func (dollarToken *DollarToken) PackAuthorizationState(authorizer common.Address, nonce [32]byte) []byte {
	enc, err := dollarToken.abi.Pack("authorizationState", authorizer, nonce)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAuthorizationState is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe94a0102.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function authorizationState(address authorizer, bytes32 nonce) view returns(bool)
func (dollarToken *DollarToken) TryPackAuthorizationState(authorizer common.Address, nonce [32]byte) ([]byte, error) {
	return dollarToken.abi.Pack("authorizationState", authorizer, nonce)
}

// UnpackAuthorizationState is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe94a0102.
//
// Solidity: function authorizationState(address authorizer, bytes32 nonce) view returns(bool)
func (dollarToken *DollarToken) UnpackAuthorizationState(data []byte) (bool, error) {
	out, err := dollarToken.abi.Unpack("authorizationState", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackBalanceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x70a08231.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (dollarToken *DollarToken) PackBalanceOf(account common.Address) []byte {
	enc, err := dollarToken.abi.Pack("balanceOf", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBalanceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x70a08231.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (dollarToken *DollarToken) TryPackBalanceOf(account common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("balanceOf", account)
}

// UnpackBalanceOf is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x70a08231.
//
// Solidity: function balanceOf(address account) view returns(uint256)
func (dollarToken *DollarToken) UnpackBalanceOf(data []byte) (*big.Int, error) {
	out, err := dollarToken.abi.Unpack("balanceOf", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackBlacklist is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf9f92be4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function blacklist(address account) returns()
func (dollarToken *DollarToken) PackBlacklist(account common.Address) []byte {
	enc, err := dollarToken.abi.Pack("blacklist", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBlacklist is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf9f92be4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function blacklist(address account) returns()
func (dollarToken *DollarToken) TryPackBlacklist(account common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("blacklist", account)
}

// PackCancelAuthorization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5a049a70.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function cancelAuthorization(address authorizer, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) PackCancelAuthorization(authorizer common.Address, nonce [32]byte, v uint8, r [32]byte, s [32]byte) []byte {
	enc, err := dollarToken.abi.Pack("cancelAuthorization", authorizer, nonce, v, r, s)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCancelAuthorization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5a049a70.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function cancelAuthorization(address authorizer, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) TryPackCancelAuthorization(authorizer common.Address, nonce [32]byte, v uint8, r [32]byte, s [32]byte) ([]byte, error) {
	return dollarToken.abi.Pack("cancelAuthorization", authorizer, nonce, v, r, s)
}

// PackDecimals is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313ce567.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function decimals() pure returns(uint8)
func (dollarToken *DollarToken) PackDecimals() []byte {
	enc, err := dollarToken.abi.Pack("decimals")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDecimals is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313ce567.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function decimals() pure returns(uint8)
func (dollarToken *DollarToken) TryPackDecimals() ([]byte, error) {
	return dollarToken.abi.Pack("decimals")
}

// UnpackDecimals is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x313ce567.
//
// Solidity: function decimals() pure returns(uint8)
func (dollarToken *DollarToken) UnpackDecimals(data []byte) (uint8, error) {
	out, err := dollarToken.abi.Unpack("decimals", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackIsBlacklisted is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfe575a87.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isBlacklisted(address account) view returns(bool)
func (dollarToken *DollarToken) PackIsBlacklisted(account common.Address) []byte {
	enc, err := dollarToken.abi.Pack("isBlacklisted", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsBlacklisted is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfe575a87.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isBlacklisted(address account) view returns(bool)
func (dollarToken *DollarToken) TryPackIsBlacklisted(account common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("isBlacklisted", account)
}

// UnpackIsBlacklisted is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xfe575a87.
//
// Solidity: function isBlacklisted(address account) view returns(bool)
func (dollarToken *DollarToken) UnpackIsBlacklisted(data []byte) (bool, error) {
	out, err := dollarToken.abi.Unpack("isBlacklisted", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x40c10f19.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function mint(address to, uint256 amount) returns()
func (dollarToken *DollarToken) PackMint(to common.Address, amount *big.Int) []byte {
	enc, err := dollarToken.abi.Pack("mint", to, amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackMint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x40c10f19.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function mint(address to, uint256 amount) returns()
func (dollarToken *DollarToken) TryPackMint(to common.Address, amount *big.Int) ([]byte, error) {
	return dollarToken.abi.Pack("mint", to, amount)
}

// PackName is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x06fdde03.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function name() view returns(string)
func (dollarToken *DollarToken) PackName() []byte {
	enc, err := dollarToken.abi.Pack("name")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackName is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x06fdde03.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function name() view returns(string)
func (dollarToken *DollarToken) TryPackName() ([]byte, error) {
	return dollarToken.abi.Pack("name")
}

// UnpackName is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x06fdde03.
//
// Solidity: function name() view returns(string)
func (dollarToken *DollarToken) UnpackName(data []byte) (string, error) {
	out, err := dollarToken.abi.Unpack("name", data)
	if err != nil {
		return *new(string), err
	}
	out0 := *abi.ConvertType(out[0], new(string)).(*string)
	return out0, nil
}

// PackNonces is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7ecebe00.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function nonces(address owner) view returns(uint256)
func (dollarToken *DollarToken) PackNonces(owner common.Address) []byte {
	enc, err := dollarToken.abi.Pack("nonces", owner)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackNonces is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7ecebe00.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function nonces(address owner) view returns(uint256)
func (dollarToken *DollarToken) TryPackNonces(owner common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("nonces", owner)
}

// UnpackNonces is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x7ecebe00.
//
// Solidity: function nonces(address owner) view returns(uint256)
func (dollarToken *DollarToken) UnpackNonces(data []byte) (*big.Int, error) {
	out, err := dollarToken.abi.Unpack("nonces", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackOwner is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8da5cb5b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function owner() view returns(address)
func (dollarToken *DollarToken) PackOwner() []byte {
	enc, err := dollarToken.abi.Pack("owner")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackOwner is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8da5cb5b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function owner() view returns(address)
func (dollarToken *DollarToken) TryPackOwner() ([]byte, error) {
	return dollarToken.abi.Pack("owner")
}

// UnpackOwner is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x8da5cb5b.
//
// Solidity: function owner() view returns(address)
func (dollarToken *DollarToken) UnpackOwner(data []byte) (common.Address, error) {
	out, err := dollarToken.abi.Unpack("owner", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pause() returns()
func (dollarToken *DollarToken) PackPause() []byte {
	enc, err := dollarToken.abi.Pack("pause")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pause() returns()
func (dollarToken *DollarToken) TryPackPause() ([]byte, error) {
	return dollarToken.abi.Pack("pause")
}

// PackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function paused() view returns(bool)
func (dollarToken *DollarToken) PackPaused() []byte {
	enc, err := dollarToken.abi.Pack("paused")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function paused() view returns(bool)
func (dollarToken *DollarToken) TryPackPaused() ([]byte, error) {
	return dollarToken.abi.Pack("paused")
}

// UnpackPaused is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5c975abb.
//
// Solidity: function paused() view returns(bool)
func (dollarToken *DollarToken) UnpackPaused(data []byte) (bool, error) {
	out, err := dollarToken.abi.Unpack("paused", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackPermit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd505accf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function permit(address owner, address spender, uint256 value, uint256 deadline, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) PackPermit(owner common.Address, spender common.Address, value *big.Int, deadline *big.Int, v uint8, r [32]byte, s [32]byte) []byte {
	enc, err := dollarToken.abi.Pack("permit", owner, spender, value, deadline, v, r, s)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPermit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd505accf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function permit(address owner, address spender, uint256 value, uint256 deadline, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) TryPackPermit(owner common.Address, spender common.Address, value *big.Int, deadline *big.Int, v uint8, r [32]byte, s [32]byte) ([]byte, error) {
	return dollarToken.abi.Pack("permit", owner, spender, value, deadline, v, r, s)
}

// PackReceiveWithAuthorization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x88b7ab63.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function receiveWithAuthorization(address from, address to, uint256 value, uint256 validAfter, uint256 validBefore, bytes32 nonce, bytes signature) returns()
func (dollarToken *DollarToken) PackReceiveWithAuthorization(from common.Address, to common.Address, value *big.Int, validAfter *big.Int, validBefore *big.Int, nonce [32]byte, signature []byte) []byte {
	enc, err := dollarToken.abi.Pack("receiveWithAuthorization", from, to, value, validAfter, validBefore, nonce, signature)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReceiveWithAuthorization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x88b7ab63.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function receiveWithAuthorization(address from, address to, uint256 value, uint256 validAfter, uint256 validBefore, bytes32 nonce, bytes signature) returns()
func (dollarToken *DollarToken) TryPackReceiveWithAuthorization(from common.Address, to common.Address, value *big.Int, validAfter *big.Int, validBefore *big.Int, nonce [32]byte, signature []byte) ([]byte, error) {
	return dollarToken.abi.Pack("receiveWithAuthorization", from, to, value, validAfter, validBefore, nonce, signature)
}

// PackReceiveWithAuthorization0 is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xef55bec6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function receiveWithAuthorization(address from, address to, uint256 value, uint256 validAfter, uint256 validBefore, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) PackReceiveWithAuthorization0(from common.Address, to common.Address, value *big.Int, validAfter *big.Int, validBefore *big.Int, nonce [32]byte, v uint8, r [32]byte, s [32]byte) []byte {
	enc, err := dollarToken.abi.Pack("receiveWithAuthorization0", from, to, value, validAfter, validBefore, nonce, v, r, s)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReceiveWithAuthorization0 is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xef55bec6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function receiveWithAuthorization(address from, address to, uint256 value, uint256 validAfter, uint256 validBefore, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) TryPackReceiveWithAuthorization0(from common.Address, to common.Address, value *big.Int, validAfter *big.Int, validBefore *big.Int, nonce [32]byte, v uint8, r [32]byte, s [32]byte) ([]byte, error) {
	return dollarToken.abi.Pack("receiveWithAuthorization0", from, to, value, validAfter, validBefore, nonce, v, r, s)
}

// PackRenounceOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x715018a6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function renounceOwnership() returns()
func (dollarToken *DollarToken) PackRenounceOwnership() []byte {
	enc, err := dollarToken.abi.Pack("renounceOwnership")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRenounceOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x715018a6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function renounceOwnership() returns()
func (dollarToken *DollarToken) TryPackRenounceOwnership() ([]byte, error) {
	return dollarToken.abi.Pack("renounceOwnership")
}

// PackSymbol is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x95d89b41.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function symbol() view returns(string)
func (dollarToken *DollarToken) PackSymbol() []byte {
	enc, err := dollarToken.abi.Pack("symbol")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSymbol is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x95d89b41.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function symbol() view returns(string)
func (dollarToken *DollarToken) TryPackSymbol() ([]byte, error) {
	return dollarToken.abi.Pack("symbol")
}

// UnpackSymbol is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x95d89b41.
//
// Solidity: function symbol() view returns(string)
func (dollarToken *DollarToken) UnpackSymbol(data []byte) (string, error) {
	out, err := dollarToken.abi.Unpack("symbol", data)
	if err != nil {
		return *new(string), err
	}
	out0 := *abi.ConvertType(out[0], new(string)).(*string)
	return out0, nil
}

// PackTotalSupply is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18160ddd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function totalSupply() view returns(uint256)
func (dollarToken *DollarToken) PackTotalSupply() []byte {
	enc, err := dollarToken.abi.Pack("totalSupply")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTotalSupply is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18160ddd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function totalSupply() view returns(uint256)
func (dollarToken *DollarToken) TryPackTotalSupply() ([]byte, error) {
	return dollarToken.abi.Pack("totalSupply")
}

// UnpackTotalSupply is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x18160ddd.
//
// Solidity: function totalSupply() view returns(uint256)
func (dollarToken *DollarToken) UnpackTotalSupply(data []byte) (*big.Int, error) {
	out, err := dollarToken.abi.Unpack("totalSupply", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackTransfer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa9059cbb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (dollarToken *DollarToken) PackTransfer(to common.Address, value *big.Int) []byte {
	enc, err := dollarToken.abi.Pack("transfer", to, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransfer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xa9059cbb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (dollarToken *DollarToken) TryPackTransfer(to common.Address, value *big.Int) ([]byte, error) {
	return dollarToken.abi.Pack("transfer", to, value)
}

// UnpackTransfer is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xa9059cbb.
//
// Solidity: function transfer(address to, uint256 value) returns(bool)
func (dollarToken *DollarToken) UnpackTransfer(data []byte) (bool, error) {
	out, err := dollarToken.abi.Unpack("transfer", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackTransferFrom is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x23b872dd.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (dollarToken *DollarToken) PackTransferFrom(from common.Address, to common.Address, value *big.Int) []byte {
	enc, err := dollarToken.abi.Pack("transferFrom", from, to, value)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransferFrom is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x23b872dd.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (dollarToken *DollarToken) TryPackTransferFrom(from common.Address, to common.Address, value *big.Int) ([]byte, error) {
	return dollarToken.abi.Pack("transferFrom", from, to, value)
}

// UnpackTransferFrom is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x23b872dd.
//
// Solidity: function transferFrom(address from, address to, uint256 value) returns(bool)
func (dollarToken *DollarToken) UnpackTransferFrom(data []byte) (bool, error) {
	out, err := dollarToken.abi.Unpack("transferFrom", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackTransferOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf2fde38b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transferOwnership(address newOwner) returns()
func (dollarToken *DollarToken) PackTransferOwnership(newOwner common.Address) []byte {
	enc, err := dollarToken.abi.Pack("transferOwnership", newOwner)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransferOwnership is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf2fde38b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transferOwnership(address newOwner) returns()
func (dollarToken *DollarToken) TryPackTransferOwnership(newOwner common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("transferOwnership", newOwner)
}

// PackTransferWithAuthorization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe3ee160e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function transferWithAuthorization(address from, address to, uint256 value, uint256 validAfter, uint256 validBefore, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) PackTransferWithAuthorization(from common.Address, to common.Address, value *big.Int, validAfter *big.Int, validBefore *big.Int, nonce [32]byte, v uint8, r [32]byte, s [32]byte) []byte {
	enc, err := dollarToken.abi.Pack("transferWithAuthorization", from, to, value, validAfter, validBefore, nonce, v, r, s)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTransferWithAuthorization is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe3ee160e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function transferWithAuthorization(address from, address to, uint256 value, uint256 validAfter, uint256 validBefore, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) returns()
func (dollarToken *DollarToken) TryPackTransferWithAuthorization(from common.Address, to common.Address, value *big.Int, validAfter *big.Int, validBefore *big.Int, nonce [32]byte, v uint8, r [32]byte, s [32]byte) ([]byte, error) {
	return dollarToken.abi.Pack("transferWithAuthorization", from, to, value, validAfter, validBefore, nonce, v, r, s)
}

// PackUnBlacklist is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1a895266.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function unBlacklist(address account) returns()
func (dollarToken *DollarToken) PackUnBlacklist(account common.Address) []byte {
	enc, err := dollarToken.abi.Pack("unBlacklist", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUnBlacklist is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1a895266.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function unBlacklist(address account) returns()
func (dollarToken *DollarToken) TryPackUnBlacklist(account common.Address) ([]byte, error) {
	return dollarToken.abi.Pack("unBlacklist", account)
}

// PackUnpause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3f4ba83a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function unpause() returns()
func (dollarToken *DollarToken) PackUnpause() []byte {
	enc, err := dollarToken.abi.Pack("unpause")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUnpause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3f4ba83a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function unpause() returns()
func (dollarToken *DollarToken) TryPackUnpause() ([]byte, error) {
	return dollarToken.abi.Pack("unpause")
}

// DollarTokenApproval represents a Approval event raised by the DollarToken contract.
type DollarTokenApproval struct {
	Owner   common.Address
	Spender common.Address
	Value   *big.Int
	Raw     *types.Log // Blockchain specific contextual infos
}

const DollarTokenApprovalEventName = "Approval"

// ContractEventName returns the user-defined event name.
func (DollarTokenApproval) ContractEventName() string {
	return DollarTokenApprovalEventName
}

// UnpackApprovalEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Approval(address indexed owner, address indexed spender, uint256 value)
func (dollarToken *DollarToken) UnpackApprovalEvent(log *types.Log) (*DollarTokenApproval, error) {
	event := "Approval"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenApproval)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenAuthorizationCanceled represents a AuthorizationCanceled event raised by the DollarToken contract.
type DollarTokenAuthorizationCanceled struct {
	Authorizer common.Address
	Nonce      [32]byte
	Raw        *types.Log // Blockchain specific contextual infos
}

const DollarTokenAuthorizationCanceledEventName = "AuthorizationCanceled"

// ContractEventName returns the user-defined event name.
func (DollarTokenAuthorizationCanceled) ContractEventName() string {
	return DollarTokenAuthorizationCanceledEventName
}

// UnpackAuthorizationCanceledEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AuthorizationCanceled(address indexed authorizer, bytes32 indexed nonce)
func (dollarToken *DollarToken) UnpackAuthorizationCanceledEvent(log *types.Log) (*DollarTokenAuthorizationCanceled, error) {
	event := "AuthorizationCanceled"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenAuthorizationCanceled)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenAuthorizationUsed represents a AuthorizationUsed event raised by the DollarToken contract.
type DollarTokenAuthorizationUsed struct {
	Authorizer common.Address
	Nonce      [32]byte
	Raw        *types.Log // Blockchain specific contextual infos
}

const DollarTokenAuthorizationUsedEventName = "AuthorizationUsed"

// ContractEventName returns the user-defined event name.
func (DollarTokenAuthorizationUsed) ContractEventName() string {
	return DollarTokenAuthorizationUsedEventName
}

// UnpackAuthorizationUsedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AuthorizationUsed(address indexed authorizer, bytes32 indexed nonce)
func (dollarToken *DollarToken) UnpackAuthorizationUsedEvent(log *types.Log) (*DollarTokenAuthorizationUsed, error) {
	event := "AuthorizationUsed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenAuthorizationUsed)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenBlacklisted represents a Blacklisted event raised by the DollarToken contract.
type DollarTokenBlacklisted struct {
	Account common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const DollarTokenBlacklistedEventName = "Blacklisted"

// ContractEventName returns the user-defined event name.
func (DollarTokenBlacklisted) ContractEventName() string {
	return DollarTokenBlacklistedEventName
}

// UnpackBlacklistedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Blacklisted(address indexed account)
func (dollarToken *DollarToken) UnpackBlacklistedEvent(log *types.Log) (*DollarTokenBlacklisted, error) {
	event := "Blacklisted"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenBlacklisted)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenEIP712DomainChanged represents a EIP712DomainChanged event raised by the DollarToken contract.
type DollarTokenEIP712DomainChanged struct {
	Raw *types.Log // Blockchain specific contextual infos
}

const DollarTokenEIP712DomainChangedEventName = "EIP712DomainChanged"

// ContractEventName returns the user-defined event name.
func (DollarTokenEIP712DomainChanged) ContractEventName() string {
	return DollarTokenEIP712DomainChangedEventName
}

// UnpackEIP712DomainChangedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event EIP712DomainChanged()
func (dollarToken *DollarToken) UnpackEIP712DomainChangedEvent(log *types.Log) (*DollarTokenEIP712DomainChanged, error) {
	event := "EIP712DomainChanged"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenEIP712DomainChanged)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenOwnershipTransferred represents a OwnershipTransferred event raised by the DollarToken contract.
type DollarTokenOwnershipTransferred struct {
	PreviousOwner common.Address
	NewOwner      common.Address
	Raw           *types.Log // Blockchain specific contextual infos
}

const DollarTokenOwnershipTransferredEventName = "OwnershipTransferred"

// ContractEventName returns the user-defined event name.
func (DollarTokenOwnershipTransferred) ContractEventName() string {
	return DollarTokenOwnershipTransferredEventName
}

// UnpackOwnershipTransferredEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event OwnershipTransferred(address indexed previousOwner, address indexed newOwner)
func (dollarToken *DollarToken) UnpackOwnershipTransferredEvent(log *types.Log) (*DollarTokenOwnershipTransferred, error) {
	event := "OwnershipTransferred"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenOwnershipTransferred)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenPaused represents a Paused event raised by the DollarToken contract.
type DollarTokenPaused struct {
	Account common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const DollarTokenPausedEventName = "Paused"

// ContractEventName returns the user-defined event name.
func (DollarTokenPaused) ContractEventName() string {
	return DollarTokenPausedEventName
}

// UnpackPausedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Paused(address account)
func (dollarToken *DollarToken) UnpackPausedEvent(log *types.Log) (*DollarTokenPaused, error) {
	event := "Paused"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenPaused)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenTransfer represents a Transfer event raised by the DollarToken contract.
type DollarTokenTransfer struct {
	From  common.Address
	To    common.Address
	Value *big.Int
	Raw   *types.Log // Blockchain specific contextual infos
}

const DollarTokenTransferEventName = "Transfer"

// ContractEventName returns the user-defined event name.
func (DollarTokenTransfer) ContractEventName() string {
	return DollarTokenTransferEventName
}

// UnpackTransferEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Transfer(address indexed from, address indexed to, uint256 value)
func (dollarToken *DollarToken) UnpackTransferEvent(log *types.Log) (*DollarTokenTransfer, error) {
	event := "Transfer"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenTransfer)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenUnBlacklisted represents a UnBlacklisted event raised by the DollarToken contract.
type DollarTokenUnBlacklisted struct {
	Account common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const DollarTokenUnBlacklistedEventName = "UnBlacklisted"

// ContractEventName returns the user-defined event name.
func (DollarTokenUnBlacklisted) ContractEventName() string {
	return DollarTokenUnBlacklistedEventName
}

// UnpackUnBlacklistedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event UnBlacklisted(address indexed account)
func (dollarToken *DollarToken) UnpackUnBlacklistedEvent(log *types.Log) (*DollarTokenUnBlacklisted, error) {
	event := "UnBlacklisted"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenUnBlacklisted)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// DollarTokenUnpaused represents a Unpaused event raised by the DollarToken contract.
type DollarTokenUnpaused struct {
	Account common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const DollarTokenUnpausedEventName = "Unpaused"

// ContractEventName returns the user-defined event name.
func (DollarTokenUnpaused) ContractEventName() string {
	return DollarTokenUnpausedEventName
}

// UnpackUnpausedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Unpaused(address account)
func (dollarToken *DollarToken) UnpackUnpausedEvent(log *types.Log) (*DollarTokenUnpaused, error) {
	event := "Unpaused"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != dollarToken.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(DollarTokenUnpaused)
	if len(log.Data) > 0 {
		if err := dollarToken.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range dollarToken.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (dollarToken *DollarToken) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["AccountBlacklisted"].ID.Bytes()[:4]) {
		return dollarToken.UnpackAccountBlacklistedError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ECDSAInvalidSignature"].ID.Bytes()[:4]) {
		return dollarToken.UnpackECDSAInvalidSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ECDSAInvalidSignatureLength"].ID.Bytes()[:4]) {
		return dollarToken.UnpackECDSAInvalidSignatureLengthError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ECDSAInvalidSignatureS"].ID.Bytes()[:4]) {
		return dollarToken.UnpackECDSAInvalidSignatureSError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC20InsufficientAllowance"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC20InsufficientAllowanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC20InsufficientBalance"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC20InsufficientBalanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC20InvalidApprover"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC20InvalidApproverError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC20InvalidReceiver"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC20InvalidReceiverError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC20InvalidSender"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC20InvalidSenderError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC20InvalidSpender"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC20InvalidSpenderError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC2612ExpiredSignature"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC2612ExpiredSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC2612InvalidSigner"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC2612InvalidSignerError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC3009InvalidAuthorizationTime"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC3009InvalidAuthorizationTimeError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC3009InvalidSignature"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC3009InvalidSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ERC3009UsedAuthorization"].ID.Bytes()[:4]) {
		return dollarToken.UnpackERC3009UsedAuthorizationError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["EnforcedPause"].ID.Bytes()[:4]) {
		return dollarToken.UnpackEnforcedPauseError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["ExpectedPause"].ID.Bytes()[:4]) {
		return dollarToken.UnpackExpectedPauseError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["InvalidAccountNonce"].ID.Bytes()[:4]) {
		return dollarToken.UnpackInvalidAccountNonceError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["InvalidShortString"].ID.Bytes()[:4]) {
		return dollarToken.UnpackInvalidShortStringError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["OwnableInvalidOwner"].ID.Bytes()[:4]) {
		return dollarToken.UnpackOwnableInvalidOwnerError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["OwnableUnauthorizedAccount"].ID.Bytes()[:4]) {
		return dollarToken.UnpackOwnableUnauthorizedAccountError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["SafeCastOverflowedUintDowncast"].ID.Bytes()[:4]) {
		return dollarToken.UnpackSafeCastOverflowedUintDowncastError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["StringTooLong"].ID.Bytes()[:4]) {
		return dollarToken.UnpackStringTooLongError(raw[4:])
	}
	if bytes.Equal(raw[:4], dollarToken.abi.Errors["SupplyTooLarge"].ID.Bytes()[:4]) {
		return dollarToken.UnpackSupplyTooLargeError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// DollarTokenAccountBlacklisted represents a AccountBlacklisted error raised by the DollarToken contract.
type DollarTokenAccountBlacklisted struct {
	Account common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AccountBlacklisted(address account)
func DollarTokenAccountBlacklistedErrorID() common.Hash {
	return common.HexToHash("0x571f7b497ee6f6b62bf6238259f34ef72ad585355587cf9feed80bb4a2b5ce93")
}

// UnpackAccountBlacklistedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AccountBlacklisted(address account)
func (dollarToken *DollarToken) UnpackAccountBlacklistedError(raw []byte) (*DollarTokenAccountBlacklisted, error) {
	out := new(DollarTokenAccountBlacklisted)
	if err := dollarToken.abi.UnpackIntoInterface(out, "AccountBlacklisted", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenECDSAInvalidSignature represents a ECDSAInvalidSignature error raised by the DollarToken contract.
type DollarTokenECDSAInvalidSignature struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignature()
func DollarTokenECDSAInvalidSignatureErrorID() common.Hash {
	return common.HexToHash("0xf645eedf0193584640b6b90cb9477e4c95b98636c148a891d4c0a146dc46e75a")
}

// UnpackECDSAInvalidSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignature()
func (dollarToken *DollarToken) UnpackECDSAInvalidSignatureError(raw []byte) (*DollarTokenECDSAInvalidSignature, error) {
	out := new(DollarTokenECDSAInvalidSignature)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ECDSAInvalidSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenECDSAInvalidSignatureLength represents a ECDSAInvalidSignatureLength error raised by the DollarToken contract.
type DollarTokenECDSAInvalidSignatureLength struct {
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func DollarTokenECDSAInvalidSignatureLengthErrorID() common.Hash {
	return common.HexToHash("0xfce698f7e8e5342cd615f641317bc45fe7e1e4a8b0a14dd1383ff8dc9c41917f")
}

// UnpackECDSAInvalidSignatureLengthError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func (dollarToken *DollarToken) UnpackECDSAInvalidSignatureLengthError(raw []byte) (*DollarTokenECDSAInvalidSignatureLength, error) {
	out := new(DollarTokenECDSAInvalidSignatureLength)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureLength", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenECDSAInvalidSignatureS represents a ECDSAInvalidSignatureS error raised by the DollarToken contract.
type DollarTokenECDSAInvalidSignatureS struct {
	S [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func DollarTokenECDSAInvalidSignatureSErrorID() common.Hash {
	return common.HexToHash("0xd78bce0cccb935155ed6428d1c13e50b7f3550fd2b66b9fe266006fea4a5e1eb")
}

// UnpackECDSAInvalidSignatureSError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func (dollarToken *DollarToken) UnpackECDSAInvalidSignatureSError(raw []byte) (*DollarTokenECDSAInvalidSignatureS, error) {
	out := new(DollarTokenECDSAInvalidSignatureS)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureS", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC20InsufficientAllowance represents a ERC20InsufficientAllowance error raised by the DollarToken contract.
type DollarTokenERC20InsufficientAllowance struct {
	Spender   common.Address
	Allowance *big.Int
	Needed    *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InsufficientAllowance(address spender, uint256 allowance, uint256 needed)
func DollarTokenERC20InsufficientAllowanceErrorID() common.Hash {
	return common.HexToHash("0xfb8f41b23e99d2101d86da76cdfa87dd51c82ed07d3cb62cbc473e469dbc75c3")
}

// UnpackERC20InsufficientAllowanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InsufficientAllowance(address spender, uint256 allowance, uint256 needed)
func (dollarToken *DollarToken) UnpackERC20InsufficientAllowanceError(raw []byte) (*DollarTokenERC20InsufficientAllowance, error) {
	out := new(DollarTokenERC20InsufficientAllowance)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC20InsufficientAllowance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC20InsufficientBalance represents a ERC20InsufficientBalance error raised by the DollarToken contract.
type DollarTokenERC20InsufficientBalance struct {
	Sender  common.Address
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed)
func DollarTokenERC20InsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xe450d38cd8d9f7d95077d567d60ed49c7254716e6ad08fc9872816c97e0ffec6")
}

// UnpackERC20InsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed)
func (dollarToken *DollarToken) UnpackERC20InsufficientBalanceError(raw []byte) (*DollarTokenERC20InsufficientBalance, error) {
	out := new(DollarTokenERC20InsufficientBalance)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC20InsufficientBalance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC20InvalidApprover represents a ERC20InvalidApprover error raised by the DollarToken contract.
type DollarTokenERC20InvalidApprover struct {
	Approver common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidApprover(address approver)
func DollarTokenERC20InvalidApproverErrorID() common.Hash {
	return common.HexToHash("0xe602df05cc75712490294c6c104ab7c17f4030363910a7a2626411c6d3118847")
}

// UnpackERC20InvalidApproverError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidApprover(address approver)
func (dollarToken *DollarToken) UnpackERC20InvalidApproverError(raw []byte) (*DollarTokenERC20InvalidApprover, error) {
	out := new(DollarTokenERC20InvalidApprover)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC20InvalidApprover", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC20InvalidReceiver represents a ERC20InvalidReceiver error raised by the DollarToken contract.
type DollarTokenERC20InvalidReceiver struct {
	Receiver common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidReceiver(address receiver)
func DollarTokenERC20InvalidReceiverErrorID() common.Hash {
	return common.HexToHash("0xec442f055133b72f3b2f9f0bb351c406b178527de2040a7d1feb4e058771f613")
}

// UnpackERC20InvalidReceiverError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidReceiver(address receiver)
func (dollarToken *DollarToken) UnpackERC20InvalidReceiverError(raw []byte) (*DollarTokenERC20InvalidReceiver, error) {
	out := new(DollarTokenERC20InvalidReceiver)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC20InvalidReceiver", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC20InvalidSender represents a ERC20InvalidSender error raised by the DollarToken contract.
type DollarTokenERC20InvalidSender struct {
	Sender common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidSender(address sender)
func DollarTokenERC20InvalidSenderErrorID() common.Hash {
	return common.HexToHash("0x96c6fd1edd0cd6ef7ff0ecc0facdf53148dc0048b57fe58af65755250a7a96bd")
}

// UnpackERC20InvalidSenderError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidSender(address sender)
func (dollarToken *DollarToken) UnpackERC20InvalidSenderError(raw []byte) (*DollarTokenERC20InvalidSender, error) {
	out := new(DollarTokenERC20InvalidSender)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC20InvalidSender", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC20InvalidSpender represents a ERC20InvalidSpender error raised by the DollarToken contract.
type DollarTokenERC20InvalidSpender struct {
	Spender common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC20InvalidSpender(address spender)
func DollarTokenERC20InvalidSpenderErrorID() common.Hash {
	return common.HexToHash("0x94280d62c347d8d9f4d59a76ea321452406db88df38e0c9da304f58b57b373a2")
}

// UnpackERC20InvalidSpenderError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC20InvalidSpender(address spender)
func (dollarToken *DollarToken) UnpackERC20InvalidSpenderError(raw []byte) (*DollarTokenERC20InvalidSpender, error) {
	out := new(DollarTokenERC20InvalidSpender)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC20InvalidSpender", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC2612ExpiredSignature represents a ERC2612ExpiredSignature error raised by the DollarToken contract.
type DollarTokenERC2612ExpiredSignature struct {
	Deadline *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC2612ExpiredSignature(uint256 deadline)
func DollarTokenERC2612ExpiredSignatureErrorID() common.Hash {
	return common.HexToHash("0x627913023c184eaad13735d5a3d2657ae76ec9a872a70e0fc57522ef1a114d58")
}

// UnpackERC2612ExpiredSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC2612ExpiredSignature(uint256 deadline)
func (dollarToken *DollarToken) UnpackERC2612ExpiredSignatureError(raw []byte) (*DollarTokenERC2612ExpiredSignature, error) {
	out := new(DollarTokenERC2612ExpiredSignature)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC2612ExpiredSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC2612InvalidSigner represents a ERC2612InvalidSigner error raised by the DollarToken contract.
type DollarTokenERC2612InvalidSigner struct {
	Signer common.Address
	Owner  common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC2612InvalidSigner(address signer, address owner)
func DollarTokenERC2612InvalidSignerErrorID() common.Hash {
	return common.HexToHash("0x4b800e463b323b1d856edf9dec70329a639d13874a57f5c28219ff57128756db")
}

// UnpackERC2612InvalidSignerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC2612InvalidSigner(address signer, address owner)
func (dollarToken *DollarToken) UnpackERC2612InvalidSignerError(raw []byte) (*DollarTokenERC2612InvalidSigner, error) {
	out := new(DollarTokenERC2612InvalidSigner)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC2612InvalidSigner", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC3009InvalidAuthorizationTime represents a ERC3009InvalidAuthorizationTime error raised by the DollarToken contract.
type DollarTokenERC3009InvalidAuthorizationTime struct {
	ValidAfter  *big.Int
	ValidBefore *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC3009InvalidAuthorizationTime(uint256 validAfter, uint256 validBefore)
func DollarTokenERC3009InvalidAuthorizationTimeErrorID() common.Hash {
	return common.HexToHash("0x4a931c17dee7b777c9cbff49696775decabdf15f0f4299ed982c63de16870b15")
}

// UnpackERC3009InvalidAuthorizationTimeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC3009InvalidAuthorizationTime(uint256 validAfter, uint256 validBefore)
func (dollarToken *DollarToken) UnpackERC3009InvalidAuthorizationTimeError(raw []byte) (*DollarTokenERC3009InvalidAuthorizationTime, error) {
	out := new(DollarTokenERC3009InvalidAuthorizationTime)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC3009InvalidAuthorizationTime", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC3009InvalidSignature represents a ERC3009InvalidSignature error raised by the DollarToken contract.
type DollarTokenERC3009InvalidSignature struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC3009InvalidSignature()
func DollarTokenERC3009InvalidSignatureErrorID() common.Hash {
	return common.HexToHash("0x77c207f4defda98b291ec961b5c4117337ad6395b29d5f627b766bfbb84cc315")
}

// UnpackERC3009InvalidSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC3009InvalidSignature()
func (dollarToken *DollarToken) UnpackERC3009InvalidSignatureError(raw []byte) (*DollarTokenERC3009InvalidSignature, error) {
	out := new(DollarTokenERC3009InvalidSignature)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC3009InvalidSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenERC3009UsedAuthorization represents a ERC3009UsedAuthorization error raised by the DollarToken contract.
type DollarTokenERC3009UsedAuthorization struct {
	Authorizer common.Address
	Nonce      [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ERC3009UsedAuthorization(address authorizer, bytes32 nonce)
func DollarTokenERC3009UsedAuthorizationErrorID() common.Hash {
	return common.HexToHash("0x8f7808c1770a7455ad80e90de4a45fff05aec416cd59cd420827199281b8dbcd")
}

// UnpackERC3009UsedAuthorizationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ERC3009UsedAuthorization(address authorizer, bytes32 nonce)
func (dollarToken *DollarToken) UnpackERC3009UsedAuthorizationError(raw []byte) (*DollarTokenERC3009UsedAuthorization, error) {
	out := new(DollarTokenERC3009UsedAuthorization)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ERC3009UsedAuthorization", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenEnforcedPause represents a EnforcedPause error raised by the DollarToken contract.
type DollarTokenEnforcedPause struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error EnforcedPause()
func DollarTokenEnforcedPauseErrorID() common.Hash {
	return common.HexToHash("0xd93c0665d6c96d04a8f174024fc4ddd66c250604aff22bbec808de86dd3637e3")
}

// UnpackEnforcedPauseError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error EnforcedPause()
func (dollarToken *DollarToken) UnpackEnforcedPauseError(raw []byte) (*DollarTokenEnforcedPause, error) {
	out := new(DollarTokenEnforcedPause)
	if err := dollarToken.abi.UnpackIntoInterface(out, "EnforcedPause", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenExpectedPause represents a ExpectedPause error raised by the DollarToken contract.
type DollarTokenExpectedPause struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ExpectedPause()
func DollarTokenExpectedPauseErrorID() common.Hash {
	return common.HexToHash("0x8dfc202bcfe9a735b559bee70674422512bc5c30f687046ae8778315fb81da44")
}

// UnpackExpectedPauseError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ExpectedPause()
func (dollarToken *DollarToken) UnpackExpectedPauseError(raw []byte) (*DollarTokenExpectedPause, error) {
	out := new(DollarTokenExpectedPause)
	if err := dollarToken.abi.UnpackIntoInterface(out, "ExpectedPause", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenInvalidAccountNonce represents a InvalidAccountNonce error raised by the DollarToken contract.
type DollarTokenInvalidAccountNonce struct {
	Account      common.Address
	CurrentNonce *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidAccountNonce(address account, uint256 currentNonce)
func DollarTokenInvalidAccountNonceErrorID() common.Hash {
	return common.HexToHash("0x752d88c0de02638abf10e8e31861e4c68dc1f3a1e7d840e580683f2c282bfc7a")
}

// UnpackInvalidAccountNonceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidAccountNonce(address account, uint256 currentNonce)
func (dollarToken *DollarToken) UnpackInvalidAccountNonceError(raw []byte) (*DollarTokenInvalidAccountNonce, error) {
	out := new(DollarTokenInvalidAccountNonce)
	if err := dollarToken.abi.UnpackIntoInterface(out, "InvalidAccountNonce", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenInvalidShortString represents a InvalidShortString error raised by the DollarToken contract.
type DollarTokenInvalidShortString struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InvalidShortString()
func DollarTokenInvalidShortStringErrorID() common.Hash {
	return common.HexToHash("0xb3512b0c6163e5f0bafab72bb631b9d58cd7a731b082f910338aa21c83d5c274")
}

// UnpackInvalidShortStringError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InvalidShortString()
func (dollarToken *DollarToken) UnpackInvalidShortStringError(raw []byte) (*DollarTokenInvalidShortString, error) {
	out := new(DollarTokenInvalidShortString)
	if err := dollarToken.abi.UnpackIntoInterface(out, "InvalidShortString", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenOwnableInvalidOwner represents a OwnableInvalidOwner error raised by the DollarToken contract.
type DollarTokenOwnableInvalidOwner struct {
	Owner common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OwnableInvalidOwner(address owner)
func DollarTokenOwnableInvalidOwnerErrorID() common.Hash {
	return common.HexToHash("0x1e4fbdf7f3ef8bcaa855599e3abf48b232380f183f08f6f813d9ffa5bd585188")
}

// UnpackOwnableInvalidOwnerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OwnableInvalidOwner(address owner)
func (dollarToken *DollarToken) UnpackOwnableInvalidOwnerError(raw []byte) (*DollarTokenOwnableInvalidOwner, error) {
	out := new(DollarTokenOwnableInvalidOwner)
	if err := dollarToken.abi.UnpackIntoInterface(out, "OwnableInvalidOwner", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenOwnableUnauthorizedAccount represents a OwnableUnauthorizedAccount error raised by the DollarToken contract.
type DollarTokenOwnableUnauthorizedAccount struct {
	Account common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OwnableUnauthorizedAccount(address account)
func DollarTokenOwnableUnauthorizedAccountErrorID() common.Hash {
	return common.HexToHash("0x118cdaa7a341953d1887a2245fd6665d741c67c8c50581daa59e1d03373fa188")
}

// UnpackOwnableUnauthorizedAccountError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OwnableUnauthorizedAccount(address account)
func (dollarToken *DollarToken) UnpackOwnableUnauthorizedAccountError(raw []byte) (*DollarTokenOwnableUnauthorizedAccount, error) {
	out := new(DollarTokenOwnableUnauthorizedAccount)
	if err := dollarToken.abi.UnpackIntoInterface(out, "OwnableUnauthorizedAccount", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenSafeCastOverflowedUintDowncast represents a SafeCastOverflowedUintDowncast error raised by the DollarToken contract.
type DollarTokenSafeCastOverflowedUintDowncast struct {
	Bits  uint8
	Value *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func DollarTokenSafeCastOverflowedUintDowncastErrorID() common.Hash {
	return common.HexToHash("0x6dfcc6503a32754ce7a89698e18201fc5294fd4aad43edefee786f88423b1a12")
}

// UnpackSafeCastOverflowedUintDowncastError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func (dollarToken *DollarToken) UnpackSafeCastOverflowedUintDowncastError(raw []byte) (*DollarTokenSafeCastOverflowedUintDowncast, error) {
	out := new(DollarTokenSafeCastOverflowedUintDowncast)
	if err := dollarToken.abi.UnpackIntoInterface(out, "SafeCastOverflowedUintDowncast", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenStringTooLong represents a StringTooLong error raised by the DollarToken contract.
type DollarTokenStringTooLong struct {
	Str string
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error StringTooLong(string str)
func DollarTokenStringTooLongErrorID() common.Hash {
	return common.HexToHash("0x305a27a93f8e33b7392df0a0f91d6fc63847395853c45991eec52dbf24d72381")
}

// UnpackStringTooLongError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error StringTooLong(string str)
func (dollarToken *DollarToken) UnpackStringTooLongError(raw []byte) (*DollarTokenStringTooLong, error) {
	out := new(DollarTokenStringTooLong)
	if err := dollarToken.abi.UnpackIntoInterface(out, "StringTooLong", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// DollarTokenSupplyTooLarge represents a SupplyTooLarge error raised by the DollarToken contract.
type DollarTokenSupplyTooLarge struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SupplyTooLarge()
func DollarTokenSupplyTooLargeErrorID() common.Hash {
	return common.HexToHash("0x20dfe2fde551d2d949d45b6e8f68ebda693db907713615860dd3a15187dd44a9")
}

// UnpackSupplyTooLargeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SupplyTooLarge()
func (dollarToken *DollarToken) UnpackSupplyTooLargeError(raw []byte) (*DollarTokenSupplyTooLarge, error) {
	out := new(DollarTokenSupplyTooLarge)
	if err := dollarToken.abi.UnpackIntoInterface(out, "SupplyTooLarge", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceMetaData contains all meta data concerning the Governance contract.
var GovernanceMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"admin\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"guardian\",\"type\":\"address\"},{\"internalType\":\"address[]\",\"name\":\"monitors\",\"type\":\"address[]\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"uint32\",\"name\":\"timelock\",\"type\":\"uint32\"}],\"internalType\":\"structRoles\",\"name\":\"roles\",\"type\":\"tuple\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"acceptAdmin\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"enumIGovernance.Role\",\"name\":\"role\",\"type\":\"uint8\"}],\"name\":\"acceptReplacement\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"admin\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"cancel\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"cancelAll\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"guardian\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"isMonitor\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"nominee\",\"type\":\"address\"}],\"name\":\"nominateAdmin\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"enumIGovernance.Role\",\"name\":\"role\",\"type\":\"uint8\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes\",\"name\":\"endorsements\",\"type\":\"bytes\"}],\"name\":\"proposeReplacement\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"readyAt\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"enumIGovernance.Role\",\"name\":\"role\",\"type\":\"uint8\"},{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"}],\"name\":\"replacementDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"},{\"internalType\":\"bytes\",\"name\":\"call\",\"type\":\"bytes\"}],\"name\":\"schedule\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newGuardian\",\"type\":\"address\"}],\"name\":\"setGuardian\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"monitor\",\"type\":\"address\"},{\"internalType\":\"bool\",\"name\":\"allowed\",\"type\":\"bool\"}],\"name\":\"setMonitor\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address[]\",\"name\":\"newSigners\",\"type\":\"address[]\"},{\"internalType\":\"uint8\",\"name\":\"newThreshold\",\"type\":\"uint8\"}],\"name\":\"setSigners\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"signers\",\"outputs\":[{\"internalType\":\"address[]\",\"name\":\"\",\"type\":\"address[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"status\",\"outputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"admin\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"nominatedAdmin\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"guardian\",\"type\":\"address\"},{\"internalType\":\"address[]\",\"name\":\"monitors\",\"type\":\"address[]\"},{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"},{\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"},{\"internalType\":\"bytes4\",\"name\":\"selector\",\"type\":\"bytes4\"},{\"internalType\":\"uint64\",\"name\":\"readyAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"}],\"internalType\":\"structIGovernance.Change[]\",\"name\":\"scheduled\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"readyAt\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"nonce\",\"type\":\"uint32\"}],\"internalType\":\"structIGovernance.Replacement[2]\",\"name\":\"replacements\",\"type\":\"tuple[2]\"}],\"internalType\":\"structIGovernance.Status\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"threshold\",\"outputs\":[{\"internalType\":\"uint8\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"timelock\",\"outputs\":[{\"internalType\":\"uint32\",\"name\":\"\",\"type\":\"uint32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"callHash\",\"type\":\"bytes32\"}],\"name\":\"useSchedule\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"digest\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"name\":\"verify\",\"outputs\":[],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"enumIGovernance.Role\",\"name\":\"role\",\"type\":\"uint8\"}],\"name\":\"withdrawReplacement\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"nominee\",\"type\":\"address\"}],\"name\":\"AdminNominated\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"admin\",\"type\":\"address\"}],\"name\":\"AdminSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"Cancelled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"Executed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"guardian\",\"type\":\"address\"}],\"name\":\"GuardianSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"monitor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"bool\",\"name\":\"allowed\",\"type\":\"bool\"}],\"name\":\"MonitorSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"enumIGovernance.Role\",\"name\":\"role\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"readyAt\",\"type\":\"uint256\"}],\"name\":\"ReplacementProposed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"enumIGovernance.Role\",\"name\":\"role\",\"type\":\"uint8\"}],\"name\":\"ReplacementWithdrawn\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"target\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"readyAt\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"call\",\"type\":\"bytes\"}],\"name\":\"Scheduled\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"indexed\":false,\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"}],\"name\":\"SignersSet\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"AlreadyScheduled\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"threshold\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"signers\",\"type\":\"uint256\"}],\"name\":\"BadThreshold\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ECDSAInvalidSignature\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"ECDSAInvalidSignatureLength\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"s\",\"type\":\"bytes32\"}],\"name\":\"ECDSAInvalidSignatureS\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"}],\"name\":\"EndorsementExpired\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"account\",\"type\":\"address\"}],\"name\":\"GuardianHasAnotherRole\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"MalformedSignatures\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recovered\",\"type\":\"address\"}],\"name\":\"NotASigner\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotAdmin\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotAdminOrGuardian\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotGuardian\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotNominated\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"readyAt\",\"type\":\"uint256\"}],\"name\":\"NotReady\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"bytes32\",\"name\":\"id\",\"type\":\"bytes32\"}],\"name\":\"NotScheduled\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ReplacementContested\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ScheduleFull\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"lapsedAt\",\"type\":\"uint256\"}],\"name\":\"ScheduleLapsed\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"SignersNotAscending\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"given\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"threshold\",\"type\":\"uint256\"}],\"name\":\"TooFewSignatures\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"TooManyMonitors\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroAddress\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroTimelock\",\"type\":\"error\"}]",
	ID:  "72debc200627bfff6e6c72efe8c7358741",
	Bin: "0x60c080604052346106a1576125f6803803809161001c82856106a5565b83398101906020818303126106a1578051906001600160401b0382116106a1570160c0818303126106a1576040519161005660c0846106a5565b61005f826106c8565b835261006d602083016106c8565b6020840190815260408301519092906001600160401b0381116106a157826100969183016106dc565b60408501908152606082015190926001600160401b0382116106a1576100bd9183016106dc565b926060850193845260808201519160ff831683036106a1576080860192835260a0015163ffffffff811681036106a15760a0860190815260643b151560a05263ffffffff81511615610692575163ffffffff16608052516001600160a01b0316938415610645575f546001600160a01b03168514801561067c575b8015610667575b61065457600180546001600160a01b0319168617905561015e5f6107b2565b61016860016107b2565b604051947fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2516001600160a01b0316928315610645576001546001600160a01b03168414610632575f80546001600160a01b031990811686178255600280549091169055600780548088529082527fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891879160208301915b818110610619575050610218925003866106a5565b5f5b85518110156102a95761022d818761074b565b51610239816007610817565b156102975790816001925f5260096020525f5260096020525f6002604082208281558285820155015561026c818861074b565b517fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb705f80a20161021a565b635127298560e11b5f5260045260245ffd5b50836102b45f6107b2565b6102be60016107b2565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a25190518151919060ff8116600381108015610610575b8015610603575b6105ec575f5b600354811015610344578061031d6001926003610773565b838060a01b0391549060031b1c165f52600460205260405f2060ff19815416905501610305565b5084935f805b8282106105845750506001546001600160a01b03165f8181526004602052604090205490915060ff1661057257508251916001600160401b03831161055e5768010000000000000000831161055e5760035483600355808410610533575b5060208401928360035f5260205f205f5b83811061051657505050506001549060ff60a01b9060a01b169060ff60a01b19161760015560405192604084019060408552518091526060840192905f5b8181106104f757867fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf8780888860208301520390a15f5b815180518210156104cf576001600160a01b039061044d90839061074b565b51600154911691906001600160a01b031682146104bc5761046f826005610906565b506020600554116104ad576001917fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c76020604051858152a20161042e565b63368d04e760e21b5f5260045ffd5b50635f27a82d60e01b5f5260045260245ffd5b604051611c97908161095f82396080518181816104460152611773015260a051816107750152f35b82516001600160a01b03168552602094850194909201916001016103f7565b82516001600160a01b0316818301556020909201916001016103b9565b60035f52838060205f20019103905f5b8281106105515750506103a8565b5f82820155600101610543565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b03610596838861074b565b51166001600160a01b0390911610156105dd5760016001600160a01b036105bd838861074b565b511691825f52600460205260405f208260ff19825416179055019061034a565b63af39015160e01b5f5260045ffd5b839063b8f1f4df60e01b5f5260045260245260445ffd5b508360011c8111156102ff565b508381116102f8565b845483526001948501948a945060209093019201610203565b83635f27a82d60e01b5f5260045260245ffd5b63d92e233d60e01b5f5260045ffd5b84635f27a82d60e01b5f5260045260245ffd5b50845f52600660205260405f2054151561013f565b50845f52600460205260ff60405f205416610138565b6350c0eb2960e11b5f5260045ffd5b5f80fd5b601f909101601f19168101906001600160401b0382119082101761055e57604052565b51906001600160a01b03821682036106a157565b9080601f830112156106a1578151916001600160401b03831161055e578260051b906040519361070f60208401866106a5565b84526020808501928201019283116106a157602001905b8282106107335750505090565b60208091610740846106c8565b815201910190610726565b805182101561075f5760209160051b010190565b634e487b7160e01b5f52603260045260245ffd5b805482101561075f575f5260205f2001905f90565b90600281101561079e575f5260205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b6001600160a01b036107c582600a610788565b541615610814576107d781600a610788565b80546001600160a01b0319169055600281101561079e577f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb5f80a2565b50565b906001820191815f528260205260405f20548015155f146108fe575f1981018181116108ea5782545f198101919082116108ea5781810361089f575b5050508054801561088b575f19019061086c8282610773565b8154905f199060031b1b19169055555f526020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b6108d56108af6108bf9386610773565b90549060031b1c92839286610773565b819391549060031b91821b915f19901b19161790565b90555f528360205260405f20555f8080610853565b634e487b7160e01b5f52601160045260245ffd5b505050505f90565b5f828152600182016020526040902054610958578054906801000000000000000082101561055e57826109436108bf846001809601855584610773565b90558054925f520160205260405f2055600190565b50505f9056fe608060405260033611610010575f80fd5b5f3560e01c80630e18b6811461126a57806318cb2b1814611225578063200d2ed214610dc1578063258ae58214610d8557806326eb0f4a14610cb257806342cde4e814610c8f578063452a932014610c6757806346f0975a14610bd25780634cdb99ea14610a6d578063562aa20114610a2f5780637beca40814610a005780638a0dac4a146109c5578063967fee2914610993578063b2fe131e146106c2578063ba90435f146105be578063bc5a537714610576578063bea2080114610546578063c4d252f5146104d6578063cd5ad4c51461046a578063d33219b41461042a578063daf3f08b146101355763f851a4401461010a575f80fd5b34610131575f366003190112610131575f546040516001600160a01b039091168152602090f35b5f80fd5b34610131576040366003190112610131576004356001600160401b0381116101315736602382011215610131578060040135906001600160401b0382116101315760248260051b8201013681116101315760243560ff811691828203610131576101b16101a336365f61145b565b602081519101203330611832565b6101ba8561131f565b946101c860405196876112fe565b8552602085019360240190845b81831061040a57505050835192600383108015610401575b80156103f4575b6103dd575f5b60035481101561023957806102126001926003611a07565b838060a01b0391549060031b1c165f52600460205260405f2060ff198154169055016101fa565b5084935f805b8282106103755750506001546001600160a01b03165f8181526004602052604090205490915060ff1661036357508351906001600160401b03821161034f57600160401b821161034f5760035482600355808310610324575b5060035f5260205f205f5b838110610307576001805460ff60a01b191660a087901b60ff60a01b16179055604080518181527fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf91819089906102fc9083018c6112c2565b9060208301520390a1005b82516001600160a01b0316818301556020909201916001016102a3565b60035f52828060205f20019103905f5b828110610342575050610298565b5f82820155600101610334565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b036103878389611336565b51166001600160a01b0390911610156103ce5760016001600160a01b036103ae8389611336565b511691825f52600460205260405f208260ff19825416179055019061023f565b63af39015160e01b5f5260045ffd5b505063b8f1f4df60e01b5f5260045260245260445ffd5b508360011c8311156101f4565b508383116101ed565b82356001600160a01b0381168103610131578152602092830192016101d5565b34610131575f36600319011261013157602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b34610131576020366003190112610131576004356001600160a01b038116908190036101315761049e6101a336365f61145b565b600280546001600160a01b031916821790557f0cc480c920b59003be60d60bb7b685b220d313037231045fbea988d33938d8675f80a2005b346101315760203660031901126101315760043560018060a01b035f541633141580610531575b61051e5761050a816119b4565b505f516020611c775f395f51905f525f80a2005b636d60e0b760e11b5f523360045260245ffd5b506001546001600160a01b03163314156104fd565b34610131576020366003190112610131576004355f5260096020526020600160405f20015460c01c604051908152f35b34610131576060366003190112610131576004356002811015610131576024356001600160a01b0381168103610131576020916105b691604435916114a0565b604051908152f35b346101315760203660031901126101315760043560028110156101315780159081156106b9576105f160015b600a61135e565b906001600160a01b0361060582600a61135e565b541633036106a6576001600160401b0361062361062d92600a61135e565b5460a01c16611972565b546001600160a01b0381161515908161066e575b5061065f571561065657610654336115c8565b005b6106543361189e565b63483bb49560e11b5f5260045ffd5b6001600160401b03915060a01c166212750081018091116106925742111582610641565b634e487b7160e01b5f52601160045260245ffd5b63a0e5a0d760e01b5f523360045260245ffd5b6105f15f6105ea565b34610131576040366003190112610131576004356001600160a01b038116808203610131576024356001600160401b03811161013157610706903690600401611295565b5f5491939092916001600160a01b03163303610980576107389061072b36858761145b565b6020815191012090611942565b91610744836007611ab0565b1561096d5760406007541161095e5783356001600160e01b03198116906004831061093e575b5061077361176c565b7f0000000000000000000000000000000000000000000000000000000000000000156109155760405163a3b1b31d60e01b815260208160048160645afa90811561090a575f916108d7575b5060209686945f516020611c575f395f51905f52946001600160401b0360028196606096935b604051916107f360a0846112fe565b8b83528e8301918d8352604084019063ffffffff60e01b168152858a8501921682528560808501971687528c5f528f6009905260405f2093518455600184019260018060a01b039060018060a01b039051161660018060a01b0319845416178355519082549060018060c01b0319905160c01b169163ffffffff60a01b9063ffffffff60a01b9060401c16169060018060a01b031617179055019151168519825416179055806108a161176c565b9260405195869416845260408b850152816040850152848401375f828201840152601f01601f19168101030190a3604051908152f35b90506020813d602011610902575b816108f2602093836112fe565b81010312610131575160206107be565b3d91506108e5565b6040513d5f823e3d90fd5b606060209686945f516020611c575f395f51905f52946001600160401b036002819643936107e4565b6001600160e01b0319600484900360031b81901b9091161690508561076a565b63743fa1b960e01b5f5260045ffd5b826335f4554160e21b5f5260045260245ffd5b630bd4212160e11b5f523360045260245ffd5b34610131576040366003190112610131576004356001600160a01b038116810361013157610654906024359033611832565b34610131576020366003190112610131576004356001600160a01b038116810361013157610654906109fb6101a336365f61145b565b61189e565b346101315760203660031901126101315760043560028110156101315780610a2a6106549261170c565b6117cd565b34610131576020366003190112610131576004356001600160a01b03811690819003610131575f526006602052602060405f20541515604051908152f35b3461013157608036600319011261013157600435600281101561013157602435906001600160a01b0382169081830361013157604435926064356001600160401b03811161013157610ac3903690600401611295565b91610acd8461170c565b85421015610bbf57839495610ae591610aea956114a0565b611388565b610af261176c565b6001610aff83600a61135e565b5460e01c0163ffffffff81116106925760405191610b1e6060846112fe565b8483526001600160401b03602084019116815263ffffffff6040840192168252610b4984600a61135e565b92519051915160a09290921b67ffffffffffffffff60a01b166001600160a01b03919091161760e09190911b6001600160e01b0319161790557f470c89c53a70968d24d8b2af0e001beb0863fbc6003a5280e3f274c82916178d6020610bad61176c565b6001600160401b0360405191168152a3005b8563ec6e70f960e01b5f5260045260245ffd5b34610131575f36600319011261013157604051600380548083525f91825260208301917fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b91905b818110610c4857610c4485610c30818703826112fe565b6040519182916020835260208301906112c2565b0390f35b82546001600160a01b0316845260209093019260019283019201610c19565b34610131575f366003190112610131576001546040516001600160a01b039091168152602090f35b34610131575f36600319011261013157602060ff60015460a01c16604051908152f35b34610131576040366003190112610131576004356001600160a01b038116908190036101315760243580151590818103610131575f546001600160a01b03163303610980576001546001600160a01b03168314610d725715610d6157610d19826005611ab0565b505b602060055411610d525760207fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c791604051908152a2005b63368d04e760e21b5f5260045ffd5b610d6c826005611b91565b50610d1b565b82635f27a82d60e01b5f5260045260245ffd5b34610131576040366003190112610131576024356001600160401b03811161013157610db8610654913690600401611295565b90600435611388565b34610131575f36600319011261013157604051610ddf60c0826112fe565b5f80825260208201819052604082015260608082018190526080820152604080519190610e0c81846112fe565b5f5b8181106111fc578360a084015260405180816020600754928381520160075f5260205f20925f5b8181106111e3575050610e4a925003826112fe565b805190610e568261131f565b91610e6460405193846112fe565b808352610e73601f199161131f565b015f5b8181106111ac5750505f5b8151811015610f0f5780610e9760019284611336565b515f52600960205260405f206001600160401b03600260405192610ebc60a0856112fe565b8054845285810154868060a01b038116602086015263ffffffff60e01b8160401b16604086015260c01c60608501520154166080820152610efd8286611336565b52610f088185611336565b5001610e81565b82604051610f1e6040826112fe565b610f295f600a61135e565b60405190610f386060836112fe565b546001600160a01b038116825260a081901c6001600160401b0316602083015260e01c60408201528152610f6e6001600a61135e565b60405190610f7d6060836112fe565b5460018060a01b03811682526001600160401b038160a01c16602083015260e01c6040820152602082015260018060a01b035f541660018060a01b03600254169160018060a01b03600154169360405180602060055491828152019060055f5260205f20905f5b8181106111965750505081610ffa9103826112fe565b6040519361100960c0866112fe565b84526020840194855260408401958652606084019081526080840191825260a084019283526040519586956020875261018087019560018060a01b03905116602088015260018060a01b03905116604087015260018060a01b03905116606086015251926101606080860152835180915260206101a086019401905f5b818110611174575050505191601f198482030160a0850152602080845192838152019301905f5b818110611114575050505160c083015f905b600282106110ce575050500390f35b82939450606060209163ffffffff60406001959651868060a01b0381511684526001600160401b03868201511686850152015116604082015201930191018493926110bf565b9194509192602060a06001926001600160401b0360808951805184528680861b0386820151168685015263ffffffff60e01b60408201511660408501528260608201511660608501520151166080820152019501910191859493926110ad565b82516001600160a01b0316865287965060209586019590920191600101611086565b8254845260209093019260019283019201610fe4565b6020906040516111bd60a0826112fe565b5f81525f838201525f60408201525f60608201525f608082015282828701015201610e76565b8454835260019485019486945060209093019201610e35565b60209060405161120d6060826112fe565b5f81525f838201525f60408201528186015201610e0e565b34610131575f366003190112610131575f546001600160a01b031633141580611255575b61051e5761065461164a565b506001546001600160a01b0316331415611249565b34610131575f366003190112610131576002546001600160a01b031633036106a657610654336115c8565b9181601f84011215610131578235916001600160401b038311610131576020838186019501011161013157565b90602080835192838152019201905f5b8181106112df5750505090565b82516001600160a01b03168452602093840193909201916001016112d2565b90601f801991011681019081106001600160401b0382111761034f57604052565b6001600160401b03811161034f5760051b60200190565b805182101561134a5760209160051b010190565b634e487b7160e01b5f52603260045260245ffd5b906002811015611374575f5260205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b604183066114485760015460a01c60ff16604184048181106114335750505f905f915b8483106113b9575050505050565b60418301808411610692578510610131576113e5906113dc604185870185611a1c565b90939193611a50565b6001600160a01b0382811691168111156103ce57805f52600460205260ff60405f205416156114215750916041810180911161069257916113ab565b635014b04960e11b5f5260045260245ffd5b6359b8466f60e01b5f5260045260245260445ffd5b82632208c62960e01b5f5260045260245ffd5b9291926001600160401b03821161034f5760405191611484601f8201601f1916602001846112fe565b829481845281830111610131578281602093845f960137010152565b91906114ad83600a61135e565b5460e01c916040519260208401927fac783299f36bfe8b946a099bd4f2c2857c965018aa029e44d3fce073b4bdae3a8452600286101561137457604295604086015260018060a01b03166060850152608084015260a083015260a0825261151560c0836112fe565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a081526115a760c0826112fe565b519020915190206040519161190160f01b8352600283015260228201522090565b6001600160a01b0316801561163b576001546001600160a01b03168114610363575f80546001600160a01b0319168217905561160261164a565b61160b5f6117cd565b61161560016117cd565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a2565b63d92e233d60e01b5f5260045ffd5b600280546001600160a01b0319169055604051600780548083525f9182529192917fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891849160208301915b8181106116f35750506116aa925003836112fe565b5f5b82518110156116ee57806116cb6116c560019386611336565b516119b4565b506116d68185611336565b515f516020611c775f395f51905f525f80a2016116ac565b509050565b8454835260019485019487945060209093019201611695565b600281101561137457801580611757575b6117445760011480611730575b61098057565b505f546001600160a01b031633141561172a565b63a252c15160e01b5f523360045260245ffd5b506001546001600160a01b031633141561171d565b63ffffffff7f0000000000000000000000000000000000000000000000000000000000000000164201804211610692576001600160401b0381116117b6576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b6001600160a01b036117e082600a61135e565b54161561182f576117f281600a61135e565b80546001600160a01b03191690556002811015611374577f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb5f80a2565b50565b5f546001600160a01b0392831694939216840361188b57611854929350611942565b611865611860826119b4565b611972565b7fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a2565b83630bd4212160e11b5f5260045260245ffd5b6001600160a01b0316801561163b575f546001600160a01b03168114801561192c575b8015611917575b61036357600180546001600160a01b031916821790556118e75f6117cd565b6118f160016117cd565b7fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2565b50805f52600660205260405f205415156118c8565b50805f52600460205260ff60405f2054166118c1565b604080516001600160a01b039092166020830190815282820193909352815261196c6060826112fe565b51902090565b8042106119a257621275008101809111610692578042116119905750565b631b86403160e11b5f5260045260245ffd5b632d4cba9360e11b5f5260045260245ffd5b906119c0826007611b91565b156119f457815f526009602052600160405f20015460c01c915f5260096020525f6002604082208281558260018201550155565b50635127298560e11b5f5260045260245ffd5b805482101561134a575f5260205f2001905f90565b9060418303611a4657611a3f9250602081013591604082359201355f1a90611b19565b9192909190565b50505f9160029190565b60048110156113745780611a62575050565b60018103611a795763f645eedf60e01b5f5260045ffd5b60028103611a94575063fce698f760e01b5f5260045260245ffd5b600314611a9e5750565b6335e2f38360e21b5f5260045260245ffd5b5f828152600182016020526040902054611b1357805490600160401b82101561034f5782611afe611ae8846001809601855584611a07565b819391549060031b91821b915f19901b19161790565b90558054925f520160205260405f2055600190565b50505f90565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411611b86579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa1561090a575f516001600160a01b03811615611b7c57905f905f90565b505f906001905f90565b5050505f9160039190565b906001820191815f528260205260405f20548015155f14611c4e575f1981018181116106925782545f1981019190821161069257818103611c19575b50505080548015611c05575f190190611be68282611a07565b8154905f199060031b1b19169055555f526020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b611c39611c29611ae89386611a07565b90549060031b1c92839286611a07565b90555f528360205260405f20555f8080611bcd565b505050505f9056fe383b20b35aa4d46bfd174967795de5a64295e90fda4120e124cf94c49a761abfbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb70",
}

// Governance is an auto generated Go binding around an Ethereum contract.
type Governance struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *Governance) GetABI() abi.ABI {
	return c.abi
}

// NewGovernance creates a new instance of Governance.
func NewGovernance() *Governance {
	parsed, err := GovernanceMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &Governance{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *Governance) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor((address,address,address[],address[],uint8,uint32) roles) returns()
func (governance *Governance) PackConstructor(roles Roles) []byte {
	enc, err := governance.abi.Pack("", roles)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackAcceptAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0e18b681.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function acceptAdmin() returns()
func (governance *Governance) PackAcceptAdmin() []byte {
	enc, err := governance.abi.Pack("acceptAdmin")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAcceptAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0e18b681.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function acceptAdmin() returns()
func (governance *Governance) TryPackAcceptAdmin() ([]byte, error) {
	return governance.abi.Pack("acceptAdmin")
}

// PackAcceptReplacement is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xba90435f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function acceptReplacement(uint8 role) returns()
func (governance *Governance) PackAcceptReplacement(role uint8) []byte {
	enc, err := governance.abi.Pack("acceptReplacement", role)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAcceptReplacement is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xba90435f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function acceptReplacement(uint8 role) returns()
func (governance *Governance) TryPackAcceptReplacement(role uint8) ([]byte, error) {
	return governance.abi.Pack("acceptReplacement", role)
}

// PackAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf851a440.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function admin() view returns(address)
func (governance *Governance) PackAdmin() []byte {
	enc, err := governance.abi.Pack("admin")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf851a440.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function admin() view returns(address)
func (governance *Governance) TryPackAdmin() ([]byte, error) {
	return governance.abi.Pack("admin")
}

// UnpackAdmin is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf851a440.
//
// Solidity: function admin() view returns(address)
func (governance *Governance) UnpackAdmin(data []byte) (common.Address, error) {
	out, err := governance.abi.Unpack("admin", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackCancel is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc4d252f5.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function cancel(bytes32 id) returns()
func (governance *Governance) PackCancel(id [32]byte) []byte {
	enc, err := governance.abi.Pack("cancel", id)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCancel is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc4d252f5.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function cancel(bytes32 id) returns()
func (governance *Governance) TryPackCancel(id [32]byte) ([]byte, error) {
	return governance.abi.Pack("cancel", id)
}

// PackCancelAll is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18cb2b18.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function cancelAll() returns()
func (governance *Governance) PackCancelAll() []byte {
	enc, err := governance.abi.Pack("cancelAll")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCancelAll is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x18cb2b18.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function cancelAll() returns()
func (governance *Governance) TryPackCancelAll() ([]byte, error) {
	return governance.abi.Pack("cancelAll")
}

// PackGuardian is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x452a9320.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function guardian() view returns(address)
func (governance *Governance) PackGuardian() []byte {
	enc, err := governance.abi.Pack("guardian")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGuardian is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x452a9320.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function guardian() view returns(address)
func (governance *Governance) TryPackGuardian() ([]byte, error) {
	return governance.abi.Pack("guardian")
}

// UnpackGuardian is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x452a9320.
//
// Solidity: function guardian() view returns(address)
func (governance *Governance) UnpackGuardian(data []byte) (common.Address, error) {
	out, err := governance.abi.Unpack("guardian", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackIsMonitor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x562aa201.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function isMonitor(address account) view returns(bool)
func (governance *Governance) PackIsMonitor(account common.Address) []byte {
	enc, err := governance.abi.Pack("isMonitor", account)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackIsMonitor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x562aa201.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function isMonitor(address account) view returns(bool)
func (governance *Governance) TryPackIsMonitor(account common.Address) ([]byte, error) {
	return governance.abi.Pack("isMonitor", account)
}

// UnpackIsMonitor is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x562aa201.
//
// Solidity: function isMonitor(address account) view returns(bool)
func (governance *Governance) UnpackIsMonitor(data []byte) (bool, error) {
	out, err := governance.abi.Unpack("isMonitor", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackNominateAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xcd5ad4c5.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function nominateAdmin(address nominee) returns()
func (governance *Governance) PackNominateAdmin(nominee common.Address) []byte {
	enc, err := governance.abi.Pack("nominateAdmin", nominee)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackNominateAdmin is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xcd5ad4c5.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function nominateAdmin(address nominee) returns()
func (governance *Governance) TryPackNominateAdmin(nominee common.Address) ([]byte, error) {
	return governance.abi.Pack("nominateAdmin", nominee)
}

// PackProposeReplacement is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4cdb99ea.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function proposeReplacement(uint8 role, address account, uint256 validBefore, bytes endorsements) returns()
func (governance *Governance) PackProposeReplacement(role uint8, account common.Address, validBefore *big.Int, endorsements []byte) []byte {
	enc, err := governance.abi.Pack("proposeReplacement", role, account, validBefore, endorsements)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackProposeReplacement is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x4cdb99ea.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function proposeReplacement(uint8 role, address account, uint256 validBefore, bytes endorsements) returns()
func (governance *Governance) TryPackProposeReplacement(role uint8, account common.Address, validBefore *big.Int, endorsements []byte) ([]byte, error) {
	return governance.abi.Pack("proposeReplacement", role, account, validBefore, endorsements)
}

// PackReadyAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbea20801.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function readyAt(bytes32 id) view returns(uint256)
func (governance *Governance) PackReadyAt(id [32]byte) []byte {
	enc, err := governance.abi.Pack("readyAt", id)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReadyAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbea20801.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function readyAt(bytes32 id) view returns(uint256)
func (governance *Governance) TryPackReadyAt(id [32]byte) ([]byte, error) {
	return governance.abi.Pack("readyAt", id)
}

// UnpackReadyAt is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xbea20801.
//
// Solidity: function readyAt(bytes32 id) view returns(uint256)
func (governance *Governance) UnpackReadyAt(data []byte) (*big.Int, error) {
	out, err := governance.abi.Unpack("readyAt", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackReplacementDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbc5a5377.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function replacementDigest(uint8 role, address account, uint256 validBefore) view returns(bytes32)
func (governance *Governance) PackReplacementDigest(role uint8, account common.Address, validBefore *big.Int) []byte {
	enc, err := governance.abi.Pack("replacementDigest", role, account, validBefore)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReplacementDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbc5a5377.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function replacementDigest(uint8 role, address account, uint256 validBefore) view returns(bytes32)
func (governance *Governance) TryPackReplacementDigest(role uint8, account common.Address, validBefore *big.Int) ([]byte, error) {
	return governance.abi.Pack("replacementDigest", role, account, validBefore)
}

// UnpackReplacementDigest is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xbc5a5377.
//
// Solidity: function replacementDigest(uint8 role, address account, uint256 validBefore) view returns(bytes32)
func (governance *Governance) UnpackReplacementDigest(data []byte) ([32]byte, error) {
	out, err := governance.abi.Unpack("replacementDigest", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackSchedule is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb2fe131e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function schedule(address target, bytes call) returns(bytes32 id)
func (governance *Governance) PackSchedule(target common.Address, call []byte) []byte {
	enc, err := governance.abi.Pack("schedule", target, call)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSchedule is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb2fe131e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function schedule(address target, bytes call) returns(bytes32 id)
func (governance *Governance) TryPackSchedule(target common.Address, call []byte) ([]byte, error) {
	return governance.abi.Pack("schedule", target, call)
}

// UnpackSchedule is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb2fe131e.
//
// Solidity: function schedule(address target, bytes call) returns(bytes32 id)
func (governance *Governance) UnpackSchedule(data []byte) ([32]byte, error) {
	out, err := governance.abi.Unpack("schedule", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackSetGuardian is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8a0dac4a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setGuardian(address newGuardian) returns()
func (governance *Governance) PackSetGuardian(newGuardian common.Address) []byte {
	enc, err := governance.abi.Pack("setGuardian", newGuardian)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetGuardian is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8a0dac4a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setGuardian(address newGuardian) returns()
func (governance *Governance) TryPackSetGuardian(newGuardian common.Address) ([]byte, error) {
	return governance.abi.Pack("setGuardian", newGuardian)
}

// PackSetMonitor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x26eb0f4a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setMonitor(address monitor, bool allowed) returns()
func (governance *Governance) PackSetMonitor(monitor common.Address, allowed bool) []byte {
	enc, err := governance.abi.Pack("setMonitor", monitor, allowed)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetMonitor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x26eb0f4a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setMonitor(address monitor, bool allowed) returns()
func (governance *Governance) TryPackSetMonitor(monitor common.Address, allowed bool) ([]byte, error) {
	return governance.abi.Pack("setMonitor", monitor, allowed)
}

// PackSetSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdaf3f08b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setSigners(address[] newSigners, uint8 newThreshold) returns()
func (governance *Governance) PackSetSigners(newSigners []common.Address, newThreshold uint8) []byte {
	enc, err := governance.abi.Pack("setSigners", newSigners, newThreshold)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdaf3f08b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setSigners(address[] newSigners, uint8 newThreshold) returns()
func (governance *Governance) TryPackSetSigners(newSigners []common.Address, newThreshold uint8) ([]byte, error) {
	return governance.abi.Pack("setSigners", newSigners, newThreshold)
}

// PackSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x46f0975a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function signers() view returns(address[])
func (governance *Governance) PackSigners() []byte {
	enc, err := governance.abi.Pack("signers")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSigners is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x46f0975a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function signers() view returns(address[])
func (governance *Governance) TryPackSigners() ([]byte, error) {
	return governance.abi.Pack("signers")
}

// UnpackSigners is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x46f0975a.
//
// Solidity: function signers() view returns(address[])
func (governance *Governance) UnpackSigners(data []byte) ([]common.Address, error) {
	out, err := governance.abi.Unpack("signers", data)
	if err != nil {
		return *new([]common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new([]common.Address)).(*[]common.Address)
	return out0, nil
}

// PackStatus is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x200d2ed2.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function status() view returns((address,address,address,address[],(bytes32,address,bytes4,uint64,uint64)[],(address,uint64,uint32)[2]))
func (governance *Governance) PackStatus() []byte {
	enc, err := governance.abi.Pack("status")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackStatus is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x200d2ed2.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function status() view returns((address,address,address,address[],(bytes32,address,bytes4,uint64,uint64)[],(address,uint64,uint32)[2]))
func (governance *Governance) TryPackStatus() ([]byte, error) {
	return governance.abi.Pack("status")
}

// UnpackStatus is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x200d2ed2.
//
// Solidity: function status() view returns((address,address,address,address[],(bytes32,address,bytes4,uint64,uint64)[],(address,uint64,uint32)[2]))
func (governance *Governance) UnpackStatus(data []byte) (IGovernanceStatus, error) {
	out, err := governance.abi.Unpack("status", data)
	if err != nil {
		return *new(IGovernanceStatus), err
	}
	out0 := *abi.ConvertType(out[0], new(IGovernanceStatus)).(*IGovernanceStatus)
	return out0, nil
}

// PackThreshold is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x42cde4e8.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function threshold() view returns(uint8)
func (governance *Governance) PackThreshold() []byte {
	enc, err := governance.abi.Pack("threshold")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackThreshold is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x42cde4e8.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function threshold() view returns(uint8)
func (governance *Governance) TryPackThreshold() ([]byte, error) {
	return governance.abi.Pack("threshold")
}

// UnpackThreshold is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x42cde4e8.
//
// Solidity: function threshold() view returns(uint8)
func (governance *Governance) UnpackThreshold(data []byte) (uint8, error) {
	out, err := governance.abi.Unpack("threshold", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackTimelock is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd33219b4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function timelock() view returns(uint32)
func (governance *Governance) PackTimelock() []byte {
	enc, err := governance.abi.Pack("timelock")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTimelock is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd33219b4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function timelock() view returns(uint32)
func (governance *Governance) TryPackTimelock() ([]byte, error) {
	return governance.abi.Pack("timelock")
}

// UnpackTimelock is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd33219b4.
//
// Solidity: function timelock() view returns(uint32)
func (governance *Governance) UnpackTimelock(data []byte) (uint32, error) {
	out, err := governance.abi.Unpack("timelock", data)
	if err != nil {
		return *new(uint32), err
	}
	out0 := *abi.ConvertType(out[0], new(uint32)).(*uint32)
	return out0, nil
}

// PackUseSchedule is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x967fee29.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function useSchedule(address caller, bytes32 callHash) returns()
func (governance *Governance) PackUseSchedule(caller common.Address, callHash [32]byte) []byte {
	enc, err := governance.abi.Pack("useSchedule", caller, callHash)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUseSchedule is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x967fee29.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function useSchedule(address caller, bytes32 callHash) returns()
func (governance *Governance) TryPackUseSchedule(caller common.Address, callHash [32]byte) ([]byte, error) {
	return governance.abi.Pack("useSchedule", caller, callHash)
}

// PackVerify is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x258ae582.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function verify(bytes32 digest, bytes signatures) view returns()
func (governance *Governance) PackVerify(digest [32]byte, signatures []byte) []byte {
	enc, err := governance.abi.Pack("verify", digest, signatures)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackVerify is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x258ae582.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function verify(bytes32 digest, bytes signatures) view returns()
func (governance *Governance) TryPackVerify(digest [32]byte, signatures []byte) ([]byte, error) {
	return governance.abi.Pack("verify", digest, signatures)
}

// PackWithdrawReplacement is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7beca408.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function withdrawReplacement(uint8 role) returns()
func (governance *Governance) PackWithdrawReplacement(role uint8) []byte {
	enc, err := governance.abi.Pack("withdrawReplacement", role)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackWithdrawReplacement is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7beca408.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function withdrawReplacement(uint8 role) returns()
func (governance *Governance) TryPackWithdrawReplacement(role uint8) ([]byte, error) {
	return governance.abi.Pack("withdrawReplacement", role)
}

// GovernanceAdminNominated represents a AdminNominated event raised by the Governance contract.
type GovernanceAdminNominated struct {
	Nominee common.Address
	Raw     *types.Log // Blockchain specific contextual infos
}

const GovernanceAdminNominatedEventName = "AdminNominated"

// ContractEventName returns the user-defined event name.
func (GovernanceAdminNominated) ContractEventName() string {
	return GovernanceAdminNominatedEventName
}

// UnpackAdminNominatedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AdminNominated(address indexed nominee)
func (governance *Governance) UnpackAdminNominatedEvent(log *types.Log) (*GovernanceAdminNominated, error) {
	event := "AdminNominated"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceAdminNominated)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// GovernanceAdminSet represents a AdminSet event raised by the Governance contract.
type GovernanceAdminSet struct {
	Admin common.Address
	Raw   *types.Log // Blockchain specific contextual infos
}

const GovernanceAdminSetEventName = "AdminSet"

// ContractEventName returns the user-defined event name.
func (GovernanceAdminSet) ContractEventName() string {
	return GovernanceAdminSetEventName
}

// UnpackAdminSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event AdminSet(address indexed admin)
func (governance *Governance) UnpackAdminSetEvent(log *types.Log) (*GovernanceAdminSet, error) {
	event := "AdminSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceAdminSet)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// GovernanceCancelled represents a Cancelled event raised by the Governance contract.
type GovernanceCancelled struct {
	Id  [32]byte
	Raw *types.Log // Blockchain specific contextual infos
}

const GovernanceCancelledEventName = "Cancelled"

// ContractEventName returns the user-defined event name.
func (GovernanceCancelled) ContractEventName() string {
	return GovernanceCancelledEventName
}

// UnpackCancelledEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Cancelled(bytes32 indexed id)
func (governance *Governance) UnpackCancelledEvent(log *types.Log) (*GovernanceCancelled, error) {
	event := "Cancelled"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceCancelled)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// GovernanceExecuted represents a Executed event raised by the Governance contract.
type GovernanceExecuted struct {
	Id  [32]byte
	Raw *types.Log // Blockchain specific contextual infos
}

const GovernanceExecutedEventName = "Executed"

// ContractEventName returns the user-defined event name.
func (GovernanceExecuted) ContractEventName() string {
	return GovernanceExecutedEventName
}

// UnpackExecutedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Executed(bytes32 indexed id)
func (governance *Governance) UnpackExecutedEvent(log *types.Log) (*GovernanceExecuted, error) {
	event := "Executed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceExecuted)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// GovernanceGuardianSet represents a GuardianSet event raised by the Governance contract.
type GovernanceGuardianSet struct {
	Guardian common.Address
	Raw      *types.Log // Blockchain specific contextual infos
}

const GovernanceGuardianSetEventName = "GuardianSet"

// ContractEventName returns the user-defined event name.
func (GovernanceGuardianSet) ContractEventName() string {
	return GovernanceGuardianSetEventName
}

// UnpackGuardianSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event GuardianSet(address indexed guardian)
func (governance *Governance) UnpackGuardianSetEvent(log *types.Log) (*GovernanceGuardianSet, error) {
	event := "GuardianSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceGuardianSet)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// GovernanceMonitorSet represents a MonitorSet event raised by the Governance contract.
type GovernanceMonitorSet struct {
	Monitor common.Address
	Allowed bool
	Raw     *types.Log // Blockchain specific contextual infos
}

const GovernanceMonitorSetEventName = "MonitorSet"

// ContractEventName returns the user-defined event name.
func (GovernanceMonitorSet) ContractEventName() string {
	return GovernanceMonitorSetEventName
}

// UnpackMonitorSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event MonitorSet(address indexed monitor, bool allowed)
func (governance *Governance) UnpackMonitorSetEvent(log *types.Log) (*GovernanceMonitorSet, error) {
	event := "MonitorSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceMonitorSet)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// GovernanceReplacementProposed represents a ReplacementProposed event raised by the Governance contract.
type GovernanceReplacementProposed struct {
	Role    uint8
	Account common.Address
	ReadyAt *big.Int
	Raw     *types.Log // Blockchain specific contextual infos
}

const GovernanceReplacementProposedEventName = "ReplacementProposed"

// ContractEventName returns the user-defined event name.
func (GovernanceReplacementProposed) ContractEventName() string {
	return GovernanceReplacementProposedEventName
}

// UnpackReplacementProposedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event ReplacementProposed(uint8 indexed role, address indexed account, uint256 readyAt)
func (governance *Governance) UnpackReplacementProposedEvent(log *types.Log) (*GovernanceReplacementProposed, error) {
	event := "ReplacementProposed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceReplacementProposed)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// GovernanceReplacementWithdrawn represents a ReplacementWithdrawn event raised by the Governance contract.
type GovernanceReplacementWithdrawn struct {
	Role uint8
	Raw  *types.Log // Blockchain specific contextual infos
}

const GovernanceReplacementWithdrawnEventName = "ReplacementWithdrawn"

// ContractEventName returns the user-defined event name.
func (GovernanceReplacementWithdrawn) ContractEventName() string {
	return GovernanceReplacementWithdrawnEventName
}

// UnpackReplacementWithdrawnEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event ReplacementWithdrawn(uint8 indexed role)
func (governance *Governance) UnpackReplacementWithdrawnEvent(log *types.Log) (*GovernanceReplacementWithdrawn, error) {
	event := "ReplacementWithdrawn"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceReplacementWithdrawn)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// GovernanceScheduled represents a Scheduled event raised by the Governance contract.
type GovernanceScheduled struct {
	Id      [32]byte
	Target  common.Address
	ReadyAt *big.Int
	Call    []byte
	Raw     *types.Log // Blockchain specific contextual infos
}

const GovernanceScheduledEventName = "Scheduled"

// ContractEventName returns the user-defined event name.
func (GovernanceScheduled) ContractEventName() string {
	return GovernanceScheduledEventName
}

// UnpackScheduledEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Scheduled(bytes32 indexed id, address indexed target, uint256 readyAt, bytes call)
func (governance *Governance) UnpackScheduledEvent(log *types.Log) (*GovernanceScheduled, error) {
	event := "Scheduled"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceScheduled)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// GovernanceSignersSet represents a SignersSet event raised by the Governance contract.
type GovernanceSignersSet struct {
	Signers   []common.Address
	Threshold uint8
	Raw       *types.Log // Blockchain specific contextual infos
}

const GovernanceSignersSetEventName = "SignersSet"

// ContractEventName returns the user-defined event name.
func (GovernanceSignersSet) ContractEventName() string {
	return GovernanceSignersSetEventName
}

// UnpackSignersSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event SignersSet(address[] signers, uint8 threshold)
func (governance *Governance) UnpackSignersSetEvent(log *types.Log) (*GovernanceSignersSet, error) {
	event := "SignersSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != governance.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(GovernanceSignersSet)
	if len(log.Data) > 0 {
		if err := governance.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range governance.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (governance *Governance) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], governance.abi.Errors["AlreadyScheduled"].ID.Bytes()[:4]) {
		return governance.UnpackAlreadyScheduledError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["BadThreshold"].ID.Bytes()[:4]) {
		return governance.UnpackBadThresholdError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["ECDSAInvalidSignature"].ID.Bytes()[:4]) {
		return governance.UnpackECDSAInvalidSignatureError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["ECDSAInvalidSignatureLength"].ID.Bytes()[:4]) {
		return governance.UnpackECDSAInvalidSignatureLengthError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["ECDSAInvalidSignatureS"].ID.Bytes()[:4]) {
		return governance.UnpackECDSAInvalidSignatureSError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["EndorsementExpired"].ID.Bytes()[:4]) {
		return governance.UnpackEndorsementExpiredError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["GuardianHasAnotherRole"].ID.Bytes()[:4]) {
		return governance.UnpackGuardianHasAnotherRoleError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["MalformedSignatures"].ID.Bytes()[:4]) {
		return governance.UnpackMalformedSignaturesError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["NotASigner"].ID.Bytes()[:4]) {
		return governance.UnpackNotASignerError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["NotAdmin"].ID.Bytes()[:4]) {
		return governance.UnpackNotAdminError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["NotAdminOrGuardian"].ID.Bytes()[:4]) {
		return governance.UnpackNotAdminOrGuardianError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["NotGuardian"].ID.Bytes()[:4]) {
		return governance.UnpackNotGuardianError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["NotNominated"].ID.Bytes()[:4]) {
		return governance.UnpackNotNominatedError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["NotReady"].ID.Bytes()[:4]) {
		return governance.UnpackNotReadyError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["NotScheduled"].ID.Bytes()[:4]) {
		return governance.UnpackNotScheduledError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["ReplacementContested"].ID.Bytes()[:4]) {
		return governance.UnpackReplacementContestedError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["SafeCastOverflowedUintDowncast"].ID.Bytes()[:4]) {
		return governance.UnpackSafeCastOverflowedUintDowncastError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["ScheduleFull"].ID.Bytes()[:4]) {
		return governance.UnpackScheduleFullError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["ScheduleLapsed"].ID.Bytes()[:4]) {
		return governance.UnpackScheduleLapsedError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["SignersNotAscending"].ID.Bytes()[:4]) {
		return governance.UnpackSignersNotAscendingError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["TooFewSignatures"].ID.Bytes()[:4]) {
		return governance.UnpackTooFewSignaturesError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["TooManyMonitors"].ID.Bytes()[:4]) {
		return governance.UnpackTooManyMonitorsError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["ZeroAddress"].ID.Bytes()[:4]) {
		return governance.UnpackZeroAddressError(raw[4:])
	}
	if bytes.Equal(raw[:4], governance.abi.Errors["ZeroTimelock"].ID.Bytes()[:4]) {
		return governance.UnpackZeroTimelockError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// GovernanceAlreadyScheduled represents a AlreadyScheduled error raised by the Governance contract.
type GovernanceAlreadyScheduled struct {
	Id [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AlreadyScheduled(bytes32 id)
func GovernanceAlreadyScheduledErrorID() common.Hash {
	return common.HexToHash("0xd7d1550420a155a243af465817c269bc7b4ee01c0e3c611cc65db4e5f821c48e")
}

// UnpackAlreadyScheduledError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AlreadyScheduled(bytes32 id)
func (governance *Governance) UnpackAlreadyScheduledError(raw []byte) (*GovernanceAlreadyScheduled, error) {
	out := new(GovernanceAlreadyScheduled)
	if err := governance.abi.UnpackIntoInterface(out, "AlreadyScheduled", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceBadThreshold represents a BadThreshold error raised by the Governance contract.
type GovernanceBadThreshold struct {
	Threshold *big.Int
	Signers   *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadThreshold(uint256 threshold, uint256 signers)
func GovernanceBadThresholdErrorID() common.Hash {
	return common.HexToHash("0xb8f1f4dfbff2a4f608cc635a071f50b3cc3109a9eba0d5550608469ccde08e87")
}

// UnpackBadThresholdError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadThreshold(uint256 threshold, uint256 signers)
func (governance *Governance) UnpackBadThresholdError(raw []byte) (*GovernanceBadThreshold, error) {
	out := new(GovernanceBadThreshold)
	if err := governance.abi.UnpackIntoInterface(out, "BadThreshold", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceECDSAInvalidSignature represents a ECDSAInvalidSignature error raised by the Governance contract.
type GovernanceECDSAInvalidSignature struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignature()
func GovernanceECDSAInvalidSignatureErrorID() common.Hash {
	return common.HexToHash("0xf645eedf0193584640b6b90cb9477e4c95b98636c148a891d4c0a146dc46e75a")
}

// UnpackECDSAInvalidSignatureError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignature()
func (governance *Governance) UnpackECDSAInvalidSignatureError(raw []byte) (*GovernanceECDSAInvalidSignature, error) {
	out := new(GovernanceECDSAInvalidSignature)
	if err := governance.abi.UnpackIntoInterface(out, "ECDSAInvalidSignature", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceECDSAInvalidSignatureLength represents a ECDSAInvalidSignatureLength error raised by the Governance contract.
type GovernanceECDSAInvalidSignatureLength struct {
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func GovernanceECDSAInvalidSignatureLengthErrorID() common.Hash {
	return common.HexToHash("0xfce698f7e8e5342cd615f641317bc45fe7e1e4a8b0a14dd1383ff8dc9c41917f")
}

// UnpackECDSAInvalidSignatureLengthError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureLength(uint256 length)
func (governance *Governance) UnpackECDSAInvalidSignatureLengthError(raw []byte) (*GovernanceECDSAInvalidSignatureLength, error) {
	out := new(GovernanceECDSAInvalidSignatureLength)
	if err := governance.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureLength", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceECDSAInvalidSignatureS represents a ECDSAInvalidSignatureS error raised by the Governance contract.
type GovernanceECDSAInvalidSignatureS struct {
	S [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func GovernanceECDSAInvalidSignatureSErrorID() common.Hash {
	return common.HexToHash("0xd78bce0cccb935155ed6428d1c13e50b7f3550fd2b66b9fe266006fea4a5e1eb")
}

// UnpackECDSAInvalidSignatureSError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ECDSAInvalidSignatureS(bytes32 s)
func (governance *Governance) UnpackECDSAInvalidSignatureSError(raw []byte) (*GovernanceECDSAInvalidSignatureS, error) {
	out := new(GovernanceECDSAInvalidSignatureS)
	if err := governance.abi.UnpackIntoInterface(out, "ECDSAInvalidSignatureS", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceEndorsementExpired represents a EndorsementExpired error raised by the Governance contract.
type GovernanceEndorsementExpired struct {
	ValidBefore *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error EndorsementExpired(uint256 validBefore)
func GovernanceEndorsementExpiredErrorID() common.Hash {
	return common.HexToHash("0xec6e70f973097da2f2602632a7dc8badc7b7ace55889887374a13771fb4c0702")
}

// UnpackEndorsementExpiredError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error EndorsementExpired(uint256 validBefore)
func (governance *Governance) UnpackEndorsementExpiredError(raw []byte) (*GovernanceEndorsementExpired, error) {
	out := new(GovernanceEndorsementExpired)
	if err := governance.abi.UnpackIntoInterface(out, "EndorsementExpired", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceGuardianHasAnotherRole represents a GuardianHasAnotherRole error raised by the Governance contract.
type GovernanceGuardianHasAnotherRole struct {
	Account common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error GuardianHasAnotherRole(address account)
func GovernanceGuardianHasAnotherRoleErrorID() common.Hash {
	return common.HexToHash("0x5f27a82d25a87b7a9a8fe48ddbfab6a87839794783c96b894225c3d52d492697")
}

// UnpackGuardianHasAnotherRoleError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error GuardianHasAnotherRole(address account)
func (governance *Governance) UnpackGuardianHasAnotherRoleError(raw []byte) (*GovernanceGuardianHasAnotherRole, error) {
	out := new(GovernanceGuardianHasAnotherRole)
	if err := governance.abi.UnpackIntoInterface(out, "GuardianHasAnotherRole", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceMalformedSignatures represents a MalformedSignatures error raised by the Governance contract.
type GovernanceMalformedSignatures struct {
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error MalformedSignatures(uint256 length)
func GovernanceMalformedSignaturesErrorID() common.Hash {
	return common.HexToHash("0x2208c6294dd86c318abc5df0632aed3e704d538d181fa8e0c4f290acb2ea872d")
}

// UnpackMalformedSignaturesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error MalformedSignatures(uint256 length)
func (governance *Governance) UnpackMalformedSignaturesError(raw []byte) (*GovernanceMalformedSignatures, error) {
	out := new(GovernanceMalformedSignatures)
	if err := governance.abi.UnpackIntoInterface(out, "MalformedSignatures", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceNotASigner represents a NotASigner error raised by the Governance contract.
type GovernanceNotASigner struct {
	Recovered common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotASigner(address recovered)
func GovernanceNotASignerErrorID() common.Hash {
	return common.HexToHash("0xa0296092d31483952e1e1b5b5d99b5b142144d707496ac7219fdeb36b1c058f5")
}

// UnpackNotASignerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotASigner(address recovered)
func (governance *Governance) UnpackNotASignerError(raw []byte) (*GovernanceNotASigner, error) {
	out := new(GovernanceNotASigner)
	if err := governance.abi.UnpackIntoInterface(out, "NotASigner", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceNotAdmin represents a NotAdmin error raised by the Governance contract.
type GovernanceNotAdmin struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotAdmin(address caller)
func GovernanceNotAdminErrorID() common.Hash {
	return common.HexToHash("0x17a8424239494df835a470bd5e48f10a94b5febfef662a1917fe31decebbedeb")
}

// UnpackNotAdminError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotAdmin(address caller)
func (governance *Governance) UnpackNotAdminError(raw []byte) (*GovernanceNotAdmin, error) {
	out := new(GovernanceNotAdmin)
	if err := governance.abi.UnpackIntoInterface(out, "NotAdmin", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceNotAdminOrGuardian represents a NotAdminOrGuardian error raised by the Governance contract.
type GovernanceNotAdminOrGuardian struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotAdminOrGuardian(address caller)
func GovernanceNotAdminOrGuardianErrorID() common.Hash {
	return common.HexToHash("0xdac1c16e4b4642251357086b4c16f2a74529107daa50ff25f40d4757cd7147d8")
}

// UnpackNotAdminOrGuardianError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotAdminOrGuardian(address caller)
func (governance *Governance) UnpackNotAdminOrGuardianError(raw []byte) (*GovernanceNotAdminOrGuardian, error) {
	out := new(GovernanceNotAdminOrGuardian)
	if err := governance.abi.UnpackIntoInterface(out, "NotAdminOrGuardian", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceNotGuardian represents a NotGuardian error raised by the Governance contract.
type GovernanceNotGuardian struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotGuardian(address caller)
func GovernanceNotGuardianErrorID() common.Hash {
	return common.HexToHash("0xa252c151cd1ee155ad6a596fd962f839a8b963fd05f5e863eca095de2e0b08a4")
}

// UnpackNotGuardianError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotGuardian(address caller)
func (governance *Governance) UnpackNotGuardianError(raw []byte) (*GovernanceNotGuardian, error) {
	out := new(GovernanceNotGuardian)
	if err := governance.abi.UnpackIntoInterface(out, "NotGuardian", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceNotNominated represents a NotNominated error raised by the Governance contract.
type GovernanceNotNominated struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotNominated(address caller)
func GovernanceNotNominatedErrorID() common.Hash {
	return common.HexToHash("0xa0e5a0d775173b0a6cf75b1b341f2549ed8233144aa3d5d4d2a613bafcdd8b1b")
}

// UnpackNotNominatedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotNominated(address caller)
func (governance *Governance) UnpackNotNominatedError(raw []byte) (*GovernanceNotNominated, error) {
	out := new(GovernanceNotNominated)
	if err := governance.abi.UnpackIntoInterface(out, "NotNominated", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceNotReady represents a NotReady error raised by the Governance contract.
type GovernanceNotReady struct {
	ReadyAt *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotReady(uint256 readyAt)
func GovernanceNotReadyErrorID() common.Hash {
	return common.HexToHash("0x5a99752647584ead558edddd1f1addfad4f0de89e1c388850fa33af4e893b9cc")
}

// UnpackNotReadyError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotReady(uint256 readyAt)
func (governance *Governance) UnpackNotReadyError(raw []byte) (*GovernanceNotReady, error) {
	out := new(GovernanceNotReady)
	if err := governance.abi.UnpackIntoInterface(out, "NotReady", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceNotScheduled represents a NotScheduled error raised by the Governance contract.
type GovernanceNotScheduled struct {
	Id [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotScheduled(bytes32 id)
func GovernanceNotScheduledErrorID() common.Hash {
	return common.HexToHash("0xa24e530a45ad482ead18863ba352c1e5f64205628c79ff9671a42e9031ef0b5d")
}

// UnpackNotScheduledError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotScheduled(bytes32 id)
func (governance *Governance) UnpackNotScheduledError(raw []byte) (*GovernanceNotScheduled, error) {
	out := new(GovernanceNotScheduled)
	if err := governance.abi.UnpackIntoInterface(out, "NotScheduled", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceReplacementContested represents a ReplacementContested error raised by the Governance contract.
type GovernanceReplacementContested struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ReplacementContested()
func GovernanceReplacementContestedErrorID() common.Hash {
	return common.HexToHash("0x9077692a9b9c5eb68f6bc928b2cb9029d720438b68200f78072c9b0483992db7")
}

// UnpackReplacementContestedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ReplacementContested()
func (governance *Governance) UnpackReplacementContestedError(raw []byte) (*GovernanceReplacementContested, error) {
	out := new(GovernanceReplacementContested)
	if err := governance.abi.UnpackIntoInterface(out, "ReplacementContested", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceSafeCastOverflowedUintDowncast represents a SafeCastOverflowedUintDowncast error raised by the Governance contract.
type GovernanceSafeCastOverflowedUintDowncast struct {
	Bits  uint8
	Value *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func GovernanceSafeCastOverflowedUintDowncastErrorID() common.Hash {
	return common.HexToHash("0x6dfcc6503a32754ce7a89698e18201fc5294fd4aad43edefee786f88423b1a12")
}

// UnpackSafeCastOverflowedUintDowncastError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func (governance *Governance) UnpackSafeCastOverflowedUintDowncastError(raw []byte) (*GovernanceSafeCastOverflowedUintDowncast, error) {
	out := new(GovernanceSafeCastOverflowedUintDowncast)
	if err := governance.abi.UnpackIntoInterface(out, "SafeCastOverflowedUintDowncast", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceScheduleFull represents a ScheduleFull error raised by the Governance contract.
type GovernanceScheduleFull struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ScheduleFull()
func GovernanceScheduleFullErrorID() common.Hash {
	return common.HexToHash("0x743fa1b9968a2b48ae9c6e5b4b3929c9b4a1eb54b3a10a7411604042347e2012")
}

// UnpackScheduleFullError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ScheduleFull()
func (governance *Governance) UnpackScheduleFullError(raw []byte) (*GovernanceScheduleFull, error) {
	out := new(GovernanceScheduleFull)
	if err := governance.abi.UnpackIntoInterface(out, "ScheduleFull", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceScheduleLapsed represents a ScheduleLapsed error raised by the Governance contract.
type GovernanceScheduleLapsed struct {
	LapsedAt *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ScheduleLapsed(uint256 lapsedAt)
func GovernanceScheduleLapsedErrorID() common.Hash {
	return common.HexToHash("0x370c8062bd2699fe9d10d032919c7a5ac1fa4fc3af82c0700d98e905b2ec3094")
}

// UnpackScheduleLapsedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ScheduleLapsed(uint256 lapsedAt)
func (governance *Governance) UnpackScheduleLapsedError(raw []byte) (*GovernanceScheduleLapsed, error) {
	out := new(GovernanceScheduleLapsed)
	if err := governance.abi.UnpackIntoInterface(out, "ScheduleLapsed", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceSignersNotAscending represents a SignersNotAscending error raised by the Governance contract.
type GovernanceSignersNotAscending struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SignersNotAscending()
func GovernanceSignersNotAscendingErrorID() common.Hash {
	return common.HexToHash("0xaf390151c73b5ec7a799f9d6a3bc3ef13638ed328f158bb2acb6fae7d7a3e65f")
}

// UnpackSignersNotAscendingError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SignersNotAscending()
func (governance *Governance) UnpackSignersNotAscendingError(raw []byte) (*GovernanceSignersNotAscending, error) {
	out := new(GovernanceSignersNotAscending)
	if err := governance.abi.UnpackIntoInterface(out, "SignersNotAscending", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceTooFewSignatures represents a TooFewSignatures error raised by the Governance contract.
type GovernanceTooFewSignatures struct {
	Given     *big.Int
	Threshold *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error TooFewSignatures(uint256 given, uint256 threshold)
func GovernanceTooFewSignaturesErrorID() common.Hash {
	return common.HexToHash("0x59b8466f13c4d54554d5f64f08f5b02563132f906fa1ae1e30fbc1e6780e4f08")
}

// UnpackTooFewSignaturesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error TooFewSignatures(uint256 given, uint256 threshold)
func (governance *Governance) UnpackTooFewSignaturesError(raw []byte) (*GovernanceTooFewSignatures, error) {
	out := new(GovernanceTooFewSignatures)
	if err := governance.abi.UnpackIntoInterface(out, "TooFewSignatures", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceTooManyMonitors represents a TooManyMonitors error raised by the Governance contract.
type GovernanceTooManyMonitors struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error TooManyMonitors()
func GovernanceTooManyMonitorsErrorID() common.Hash {
	return common.HexToHash("0xda34139ce1da326355a3949811ecb86dc81aecbe1f02edae02a23cc747534bb9")
}

// UnpackTooManyMonitorsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error TooManyMonitors()
func (governance *Governance) UnpackTooManyMonitorsError(raw []byte) (*GovernanceTooManyMonitors, error) {
	out := new(GovernanceTooManyMonitors)
	if err := governance.abi.UnpackIntoInterface(out, "TooManyMonitors", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceZeroAddress represents a ZeroAddress error raised by the Governance contract.
type GovernanceZeroAddress struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroAddress()
func GovernanceZeroAddressErrorID() common.Hash {
	return common.HexToHash("0xd92e233df2717d4a40030e20904abd27b68fcbeede117eaaccbbdac9618c8c73")
}

// UnpackZeroAddressError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroAddress()
func (governance *Governance) UnpackZeroAddressError(raw []byte) (*GovernanceZeroAddress, error) {
	out := new(GovernanceZeroAddress)
	if err := governance.abi.UnpackIntoInterface(out, "ZeroAddress", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// GovernanceZeroTimelock represents a ZeroTimelock error raised by the Governance contract.
type GovernanceZeroTimelock struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroTimelock()
func GovernanceZeroTimelockErrorID() common.Hash {
	return common.HexToHash("0xa181d65281ce59e5d5aa9cb4661b2ab7ed36c216d6193024c090b7ca009837aa")
}

// UnpackZeroTimelockError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroTimelock()
func (governance *Governance) UnpackZeroTimelockError(raw []byte) (*GovernanceZeroTimelock, error) {
	out := new(GovernanceZeroTimelock)
	if err := governance.abi.UnpackIntoInterface(out, "ZeroTimelock", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterMetaData contains all meta data concerning the Minter contract.
var MinterMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"remoteChainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"remote\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"remoteToken\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"predecessor\",\"type\":\"address\"},{\"internalType\":\"uint48[3]\",\"name\":\"laneLimits\",\"type\":\"uint48[3]\"},{\"internalType\":\"uint32[3]\",\"name\":\"confirmations\",\"type\":\"uint32[3]\"},{\"internalType\":\"enumFinalityTag\",\"name\":\"finalityTag\",\"type\":\"uint8\"},{\"internalType\":\"uint32\",\"name\":\"checkpointSize\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"oneDeliveryPerBlock\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"caps\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"admin\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"guardian\",\"type\":\"address\"},{\"internalType\":\"address[]\",\"name\":\"monitors\",\"type\":\"address[]\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"uint32\",\"name\":\"timelock\",\"type\":\"uint32\"}],\"internalType\":\"structRoles\",\"name\":\"roles\",\"type\":\"tuple\"}],\"internalType\":\"structConfig\",\"name\":\"config\",\"type\":\"tuple\"},{\"internalType\":\"string\",\"name\":\"name\",\"type\":\"string\"},{\"internalType\":\"string\",\"name\":\"symbol\",\"type\":\"string\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"allowance\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"},{\"internalType\":\"uint64[3]\",\"name\":\"dailyRoom\",\"type\":\"uint64[3]\"},{\"internalType\":\"uint64[3]\",\"name\":\"burstRoom\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"left\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"announcements\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"from\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"until\",\"type\":\"uint64\"}],\"internalType\":\"structIMinter.Announcement[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn\",\"name\":\"order\",\"type\":\"tuple\"}],\"name\":\"burn\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn\",\"name\":\"order\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"}],\"name\":\"burnDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn\",\"name\":\"order\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"}],\"name\":\"burnFor\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"chainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIMinter.Burn[]\",\"name\":\"orders\",\"type\":\"tuple[]\"},{\"internalType\":\"bytes32\",\"name\":\"sequence\",\"type\":\"bytes32\"}],\"name\":\"burnMany\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"}],\"name\":\"checkpointDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newSuccessor\",\"type\":\"address\"}],\"name\":\"close\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"cursors\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"attestations\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"attestation\",\"type\":\"uint8\"},{\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Run[3]\",\"name\":\"runs\",\"type\":\"tuple[3]\"}],\"name\":\"deliver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"attestations\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"attestation\",\"type\":\"uint8\"},{\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Run[3]\",\"name\":\"runs\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint32\",\"name\":\"limit\",\"type\":\"uint32\"}],\"name\":\"deliverPart\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"epoch\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"feeFor\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"governance\",\"outputs\":[{\"internalType\":\"contractIGovernance\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"endorsements\",\"type\":\"bytes\"}],\"name\":\"handOver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"handoverDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"hourlySpending\",\"outputs\":[{\"internalType\":\"uint256[25]\",\"name\":\"\",\"type\":\"uint256[25]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"lowerCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"attestations\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"attestation\",\"type\":\"uint8\"},{\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Run[3]\",\"name\":\"runs\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint32\",\"name\":\"limit\",\"type\":\"uint32\"},{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"newest\",\"type\":\"tuple[]\"}],\"name\":\"offer\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"outbox\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"name\":\"pauseUnlessResumed\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"paused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"phase\",\"outputs\":[{\"internalType\":\"enumIControls.Phase\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"predecessor\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"references\",\"outputs\":[{\"internalType\":\"contractIReferences\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"}],\"name\":\"refused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remote\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteChainId\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteToken\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"bytes32[3]\",\"name\":\"found\",\"type\":\"bytes32[3]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint128[3]\",\"name\":\"values\",\"type\":\"uint128[3]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"bits\",\"type\":\"uint256\"}],\"internalType\":\"structIInbox.VoidWord[]\",\"name\":\"voids\",\"type\":\"tuple[]\"},{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"sent\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"consumed\",\"type\":\"tuple[3]\"}],\"internalType\":\"structIInbox.Progress[2]\",\"name\":\"basis\",\"type\":\"tuple[2]\"}],\"internalType\":\"structIInbox.Repair\",\"name\":\"plan\",\"type\":\"tuple\"}],\"name\":\"repair\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"pauseId\",\"type\":\"uint64\"}],\"name\":\"resume\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"setCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"size\",\"type\":\"uint32\"}],\"name\":\"setCheckpointSize\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32[3]\",\"name\":\"newConfirmations\",\"type\":\"uint32[3]\"}],\"name\":\"setConfirmations\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"bool\",\"name\":\"isRefused\",\"type\":\"bool\"}],\"name\":\"setRefused\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"newTerms\",\"type\":\"tuple\"}],\"name\":\"setTerms\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"status\",\"outputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"governance\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"references\",\"type\":\"address\"},{\"internalType\":\"enumIControls.Phase\",\"name\":\"phase\",\"type\":\"uint8\"},{\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"closings\",\"type\":\"uint64\"},{\"internalType\":\"bool\",\"name\":\"paused\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"pausedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"internalType\":\"structIControls.Pause\",\"name\":\"lastPause\",\"type\":\"tuple\"},{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"repairedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint48[3]\",\"name\":\"laneLimits\",\"type\":\"uint48[3]\"},{\"components\":[{\"internalType\":\"uint32[3]\",\"name\":\"current\",\"type\":\"uint32[3]\"},{\"internalType\":\"uint32[3]\",\"name\":\"previous\",\"type\":\"uint32[3]\"},{\"internalType\":\"uint64\",\"name\":\"changedAt\",\"type\":\"uint64\"}],\"internalType\":\"structIOutbox.Confirmations\",\"name\":\"confirmations\",\"type\":\"tuple\"},{\"internalType\":\"enumFinalityTag\",\"name\":\"finalityTag\",\"type\":\"uint8\"},{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"outbox\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint32\",\"name\":\"checkpointSize\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"oneDeliveryPerBlock\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"},{\"internalType\":\"uint64[3]\",\"name\":\"dailyRoom\",\"type\":\"uint64[3]\"},{\"internalType\":\"uint64[3]\",\"name\":\"burstRoom\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"allowance\",\"type\":\"tuple\"}],\"internalType\":\"structIEndpoint.Status\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"sweepFees\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256[25]\",\"name\":\"hourlySpent\",\"type\":\"uint256[25]\"},{\"internalType\":\"uint256\",\"name\":\"burstSpent\",\"type\":\"uint256\"}],\"name\":\"takeOver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"token\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"voidWords\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"words\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"indexed\":false,\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"CapsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"size\",\"type\":\"uint32\"}],\"name\":\"CheckpointSizeSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"Closed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32[3]\",\"name\":\"confirmations\",\"type\":\"uint32[3]\"}],\"name\":\"ConfirmationsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally\",\"name\":\"previous\",\"type\":\"tuple\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"uncredited\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"name\":\"Delivered\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"HandedOver\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"by\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"}],\"name\":\"Paused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally\",\"name\":\"previous\",\"type\":\"tuple\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"records\",\"type\":\"bytes\"}],\"name\":\"Queued\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"bool\",\"name\":\"refused\",\"type\":\"bool\"}],\"name\":\"RefusalSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally[3]\",\"name\":\"previous\",\"type\":\"tuple[3]\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"previousRepairAt\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"call\",\"type\":\"bytes\"}],\"name\":\"Repaired\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"pausedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"indexed\":false,\"internalType\":\"structIControls.Pause\",\"name\":\"previous\",\"type\":\"tuple\"}],\"name\":\"Resumed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"enumIMinter.SkipReason\",\"name\":\"reason\",\"type\":\"uint8\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"refund\",\"type\":\"uint64\"}],\"name\":\"Skipped\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"indexed\":false,\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"name\":\"TermsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"Voided\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"AlreadyDeliveredInThisBlock\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"minimum\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maximum\",\"type\":\"uint256\"}],\"name\":\"AmountOutOfRange\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadConfirmations\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadFeeRecipient\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadLaneLimits\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"}],\"name\":\"BadRecipient\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadRoute\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgeNotPaused\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgePaused\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"cap\",\"type\":\"uint256\"}],\"name\":\"CapTooLow\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"changedAt\",\"type\":\"uint64\"}],\"name\":\"ConfirmationsChangedRecently\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"EntryDoesNotFitLane\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FalseBasis\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"}],\"name\":\"HashMismatch\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"checkpoint\",\"type\":\"uint64\"}],\"name\":\"LaneLeftShort\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"MalformedEntries\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"}],\"name\":\"MissingEntries\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoAttestation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoTransfers\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"candidate\",\"type\":\"address\"}],\"name\":\"NotASuccessor\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotAdmin\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NotLower\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotMonitor\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotPredecessor\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NothingDelivered\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"OutOfTurn\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"PartTooSmall\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ReentrancyGuardReentrantCall\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ResumedSince\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"StalePlan\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"given\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"expected\",\"type\":\"uint256\"}],\"name\":\"WrongChain\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"paid\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"due\",\"type\":\"uint256\"}],\"name\":\"WrongFee\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"named\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"latest\",\"type\":\"uint64\"}],\"name\":\"WrongPause\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumIControls.Phase\",\"name\":\"phase\",\"type\":\"uint8\"}],\"name\":\"WrongPhase\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroCheckpointSize\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroRefillTime\",\"type\":\"error\"}]",
	ID:  "19cc30336a2eb0fd9112da997e65246692",
	Bin: "0x61024060405234610d685761ae75803803809161001e82610240610ee7565b6102403960608112610d685761024051906001600160401b038211610d68578181036102c08112610d68576040519261005961018085610ee7565b610240810151845261006e6102608201610f0a565b60208501526100806102808201610f0a565b60408501526100926102a08201610f0a565b606085015261024083016102df82011215610d6857604051606092906100b88482610ee7565b6103208301908061024087018311610d68576102c08501905b838210610ecf5750506080870152610240850161033f84011215610d68576040516100fc8582610ee7565b610380840191819061024088018411610d6857905b838210610eb757505060a0870152516003811015610d685760c086015261013b6103a08301610f31565b60e08601526103c08201518015158103610d6857610100860152606061019f19820112610d685760a090604051610173606082610ee7565b6101806103e08501610f42565b815261018f6104008501610f42565b60208201526101a16104208501610f31565b60408201526101208701526101ff190112610d6857604051916101c5606084610ee7565b6101d26104408301610f1e565b8352610240840161047f83011215610d68576101f16040519182610ee7565b8061024085016104c0840111610d68576104608301905b6104c084018210610e9f57505060208301526102276104c08201610f0a565b604083015261014084019182526104e0810151906001600160401b038211610d685761024001019160c08382610240010312610d68576040519261026c60c085610ee7565b61027581610f0a565b845261028360208201610f0a565b602085015260408101516001600160401b038111610d68576102ac908361024001908301610f56565b604085015260608101516001600160401b038111610d68576102d5908361024001908301610f56565b6060850152608081015160ff81168103610d685760808501526102fa9060a001610f31565b60a08401526101608401928352610260516001600160401b038111610d685761032c9082610240019061024001610fc5565b610280519091906001600160401b038111610d685761035391610240019061024001610fc5565b60608501516001600160a01b031680610e3457506040519161145e91828401906001600160401b03821185831017610cee576103a16103af938695616a7c873960408452604084019061101a565b91602081840391015261101a565b03905ff08015610ce3576001600160a01b0316915b60643b151560c05265ffffffffffff6080850151511665ffffffffffff6020608087015101511665ffffffffffff60406080880151015116806101205281610100528260e0528215928315610e29575b508215610e1e575b5050610e0f5760608401516001600160a01b031660a0819052801591908215610d9e575051604051906125f6908183016001600160401b03811184821017610cee57839261887f84396020815260018060a01b03825116602082015260018060a01b03602083015116604082015260c063ffffffff60a06104c46104ae604087015185606088015260e087019061103e565b6060870151868203601f1901608088015261103e565b9460ff6080820151168286015201511691015203905ff08015610ce3576001600160a01b03165b60805215610d985760015b6004811015610ccf5761ff006001549160081b169061ff00191617600155825146148015610d83575b610d745760a0516001600160a01b031680610d0257506040516109a58082016001600160401b03811183821017610cee578291617eda833903905ff08015610ce3576001600160a01b03165b6101405261016082905282516101805260208301516001600160a01b038082166101a05260408501519081166101c05260c0850151909391906003811015610ccf576101e052600193848060ff81818181818130161b99161b96161b93161b928160ff60a051161b941717171717610200525165ffffffffffff81511680158015610cbb575b610c9557506040810180516001600160a01b031615610c8657815183546020938401805180518187015160409283015161ffff909516601087901b67ffffffffffff0000161760809590951b600160801b600160c01b031690831b6fffffffffffffffff0000000000000000166001600160401b03929092169190911717811b6001600160401b0319169290921786558351600280546001600160a01b0319166001600160a01b0392909216919091179055905165ffffffffffff90921682525190925f90859085015b60038310610c665784516001600160a01b0316608087015287827fc419d06ea11a7396e691a8c9784cdd61f5bd1bca4d7264ff83bd970d94c371f760a089a160a082015163ffffffff815116158015610c4c575b8015610c2f575b8015610c19575b610c0a575f81815b8460038210610bd557505050600355604051905f83835b60038310610bb95786827fd643c2f7e6f587a4e95793f53ef5ff9f421a0ef4f68db1d3ef2abf074c592b94606088a160a08201515f905f5b8360038210610b84575050506004555f5b600360ff821610610b4b57506101008201511515610220526101208201516020810160018060401b0381511690600a82048203918211610b375765ffffffffffff6101205116809210610b175750815160056001600160401b0391821690810482169003908111610b37576001600160401b031610610b17576040015163ffffffff1615610b085761012082015160018060401b03815116906013549168010000000000000000600160801b03602083015160401b1691604063ffffffff60801b91015160801b169260018060a01b03191617171760135560e082015163ffffffff8116908115610af957600c805463ffffffff60401b1916604092831b6bffffffff000000000000000016179055519081527f91c02f5c8e3c8f8c50bece7837a0d19fe180c1713e50b2b46f2f3e621aec581390602090a15f5b600360ff821610610aab576040516159b690816110c682396080518181816105c80152818161176901528181611c69015281816133c50152818161398c01528181613ac40152613ea8015260a051818181610c66015281816127ee01526154ac015260c0518181816111ef0152818161193f01528181611af6015281816123690152818161327c01528181613481015281816140df015281816141930152818161455701528181614887015261565a015260e051818181613a2e0152818161405401526153f8015261010051818181613a590152818161408801526154240152610120518181816110400152818161107901528181613a7d01528181613d430152818161538201526153b40152610140518181816103450152818161067b015281816116d9015281816117e601528181611dec015261260c0152610160518181816102cc015281816104ca015281816106dc01528181610a7401528181610d670152818161269901528181613ccb01528181615542015261585c015261018051818181610313015261393701526101a0518181816108cc015261550f01526101c05181818161088701526154dc01526101e051818181611edc0152611f0b01526102005181615458015261022051818181611f4801528181614290015281816146d801526146fa0152f35b82516020840151610acb918391309146916001600160a01b03169061107a565b6003821015610ae55781831b600e0155810160ff166108c0565b634e487b7160e01b5f52603260045260245ffd5b631039347b60e11b5f5260045ffd5b638d441a4760e01b5f5260045ffd5b516309e74dbb60e01b5f9081526001600160401b03909116600452602490fd5b634e487b7160e01b5f52601160045260245ffd5b610180516101a051610b6a9183916001600160a01b031690304661107a565b6003821015610ae55781831b60070155810160ff16610785565b909192610bb060209163ffffffff865116908560021b63ffffffff809160031b9316831b921b19161790565b93019101610774565b6020809163ffffffff865116815201930191019091849061073c565b909192610c0160209163ffffffff865116908560021b63ffffffff809160031b9316831b921b19161790565b93019101610725565b63102722ab60e21b5f5260045ffd5b50620186a063ffffffff6040830151161161071d565b5063ffffffff60408201511663ffffffff60208301511611610716565b5063ffffffff60208201511663ffffffff8251161161070f565b83516001600160401b0316815260209384019391909201918691016106bb565b6396fbf84360e01b5f5260045ffd5b8265ffffffffffff61012051169163a8cc372f60e01b5f5260045260245260445260645ffd5b5065ffffffffffff610120511681116105f1565b634e487b7160e01b5f52602160045260245ffd5b6040513d5f823e3d90fd5b634e487b7160e01b5f52604160045260245ffd5b602060049160405192838092636d8a3fd960e01b82525afa908115610ce3575f91610d2e575b5061056b565b90506020813d602011610d6c575b81610d4960209383610ee7565b81010312610d6857516001600160a01b0381168103610d68575f610d28565b5f80fd5b3d9150610d3c565b63c4c321d160e01b5f5260045ffd5b5060208301516001600160a01b03161561051f565b5f6104f6565b604051635aa6e67560e01b81529150602090829060049082905afa908115610ce3575f91610dcd575b506104eb565b90506020813d602011610e07575b81610de860209383610ee7565b81010312610d6857516001600160a01b0381168103610d68575f610dc7565b3d9150610ddb565b63265d356160e01b5f5260045ffd5b111590505f8061041c565b82111592505f610414565b604051637e062a3560e11b8152925060209150829060049082905afa908115610ce3575f91610e65575b50916103c4565b90506020813d602011610e97575b81610e8060209383610ee7565b81010312610d6857610e9190610f0a565b5f610e5e565b3d9150610e73565b60208091610eac84610f42565b815201910190610208565b60208091610ec484610f31565b815201910190610111565b60208091610edc84610f1e565b8152019101906100d1565b601f909101601f19168101906001600160401b03821190821017610cee57604052565b51906001600160a01b0382168203610d6857565b519065ffffffffffff82168203610d6857565b519063ffffffff82168203610d6857565b51906001600160401b0382168203610d6857565b9080601f83011215610d68578151916001600160401b038311610cee578260051b9060405193610f896020840186610ee7565b8452602080850192820101928311610d6857602001905b828210610fad5750505090565b60208091610fba84610f0a565b815201910190610fa0565b81601f82011215610d68578051906001600160401b038211610cee5760405192610ff9601f8401601f191660200185610ee7565b82845260208383010111610d6857815f9260208093018386015e8301015290565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b90602080835192838152019201905f5b81811061105b5750505090565b82516001600160a01b031684526020938401939092019160010161104e565b93909260ff92604051946020860196875260018060a01b03166040860152606085015260018060a01b031660808401521660a082015260a081526110bf60c082610ee7565b5190209056fe60a060405260033611610010575f80fd5b5f5f3560e01c80626760e1146127d1578063022c8cab146127a957806307ab54c1146127455780630fefa5ea146123c95780631cdefecf146122b3578063200d2ed214611b3357806321b0344f146118a0578063223b4b0f1461188557806324b3d2a01461185f578063313a737a146117c15780633e7fa1e0146117985780635aa6e675146117535780635c975abb1461173057806363caf4e6146117085780636d8a3fd9146116c35780636e40a5ac146116735780637684e95a146115885780637885164c146114fd5780638456cb59146114e45780638507be95146110b85780638ba155d914610eb3578063900cf0cf14610e8c57806393dea9a114610dff578063956555c714610ddb57806396c1e52214610cfc578063ad6f49a314610cbe578063b1c9fe6e14610c95578063b719d03214610c50578063b7f0ce5f14610b91578063c49bb32814610b26578063c74073a114610959578063ce11e6ab14610923578063d113b95c146108fb578063d598215b146108b6578063d6c0b2c414610871578063de242ff414610846578063df6acdf914610540578063e01940f314610486578063e6f2991f14610336578063e9518196146102fb578063fc0c546a146102b65763fd9ee279146101e6575f80fd5b346102b35760603660031901126102b3576101ff613977565b6004356001600160401b038116908181036102815750601354906001600160401b03821610908115610285575b811561025d575b5061024e5761024b6102463660046131e1565b613d1e565b80f35b6377d6fff360e11b8152600490fd5b90506044359063ffffffff82168092036102815760801c63ffffffff16115f610233565b8280fd5b90506024356001600160401b038116908181036102b157506001600160401b038260401c16109061022c565b835b80fd5b50346102b357806003193601126102b3576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102b357806003193601126102b35760206040517f00000000000000000000000000000000000000000000000000000000000000008152f35b50610342366004612b33565b907f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316610377838361357a565b90803b1561047e57604051632002e18d60e01b8152336004820152608060248201528435929091906001600160a01b0384168403610482576001600160a01b039093166084830152602085013560a4830152604085013560c48301528592606086013536879003601e190181121561047e57860191602083359301916001600160401b03841161047a57833603831361047a57858580949261042882948498608060e48601526101048501916138ce565b9060608b01356044840152606483015203925af1801561046f5761045a575b505061045561024b92612c84565b613c5e565b8161046491612b89565b61028157825f610447565b6040513d84823e3d90fd5b8580fd5b8480fd5b5f80fd5b50346102b35760203660031901126102b3576004356001600160a01b0381169081900361053c5760405163e01940f360e01b815260048101919091526020816024817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa90811561046f576020929161050f575b506040519015158152f35b61052f9150823d8411610535575b6105278183612b89565b810190613352565b5f610504565b503d61051d565b5080fd5b50346102b35760203660031901126102b357600435906001600160401b0382116102b357366023830112156102b35781600401356001600160401b03811161053c57366024828501011161053c57610596613977565b61059e6149fd565b6105a6614a1e565b60ff60015460081c1692600484101561083257600284036108015791925082917f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03166105f8612f44565b90803b1561047e5760248593610626604051968795869485946312c572c160e11b86520190600485016138ee565b03915afa801561046f576107ec575b505061064360036001612b6a565b60195460405182916001600160a01b0316807fffc42780ecc1fe6c8d7e15b9e61301570831060dbf785b6e0e9667a4a0682f628480a27f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b156107b957602483858193819563dbbb415560e01b845260048401525af1801561046f576107d7575b506019546001600160a01b037f000000000000000000000000000000000000000000000000000000000000000081169116813b156107d3578291602483926040519485938492637e51dad560e11b845260048401525af1801561046f576107be575b5061073b6013614a53565b6019549091506001600160a01b0316610752612bbe565b813b156107b95761034461077e918580946040519687958694626760e160e01b86526004860190612925565b6103248401525af1801561046f576107a4575b505f5160206159965f395f51905f525d80f35b816107ae91612b89565b6102b357805f610791565b505050fd5b816107c891612b89565b6102b357805f610730565b5050fd5b816107e191612b89565b6102b357805f6106ce565b816107f691612b89565b6102b357805f610635565b50506396fe8cdd60e01b8152600482101561081e57602491600452fd5b634e487b7160e01b5f52602160045260245ffd5b634e487b7160e01b83526021600452602483fd5b50346102b357806003193601126102b357610120610862613816565b61086f6040518092612af0565bf35b50346102b357806003193601126102b3576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102b357806003193601126102b3576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102b357806003193601126102b35760025461024b9047906001600160a01b03166148fa565b50346102b357806003193601126102b35761093e6003612d44565b5061018061094c60066131a3565b61086f6040518092612a90565b50346102b35760203660031901126102b3576004356001600160a01b0381169081900361053c57610988613aba565b604051635b8ce81960e11b8152602081600481855afa908115610ae1578391610aec575b506001600160a01b03163014801590610a4c575b610a3a576109d060026001612b6a565b60195481600160a01b600160e01b03610a006001600160a01b03198416831760a01c6001600160401b0316613393565b60a01b169163ffffffff60e01b1617176019557f13607bf9d2dd20e1f3a7daf47ab12856f8aad65e6ae7e2c75ace3d0c424a40e88280a280f35b6314c2cbd560e01b8252600452602490fd5b50604051637e062a3560e11b8152602081600481855afa908115610ae1578391610aa7575b507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03908116911614156109c0565b90506020813d602011610ad9575b81610ac260209383612b89565b8101031261028157610ad390612dee565b5f610a71565b3d9150610ab5565b6040513d85823e3d90fd5b90506020813d602011610b1e575b81610b0760209383612b89565b8101031261028157610b1890612dee565b5f6109ac565b3d9150610afa565b50346102b35760603660031901126102b3576004356001600160401b03811161053c57610b5790369060040161294c565b602435916001600160401b0383116102b1573660648401116102b1576044359163ffffffff8316830361047e5761024b9360040191613644565b50346102b357806003193601126102b357604051606090610bb28282612b89565b825b828110610c275783604051610bca606082612b89565b601c82825b60038210610c0a576040518486825b60038210610bec5761012084f35b6020606082610bfe600194875161299d565b01930191019091610bde565b600160208192610c1986612e02565b815201930191019091610bcf565b602090610c32612cf1565b8184015201610bb4565b634e487b7160e01b5f52604160045260245ffd5b50346102b357806003193601126102b3576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102b357806003193601126102b357602060ff60015460081c1661086f6040518092612990565b50346102b35760203660031901126102b3576020633b9aca006001600160401b03610cf2610ced600435614052565b6140be565b1602604051908152f35b50346102b35760403660031901126102b357806004356001600160a01b03811690819003610dd857602435908115158092036107d357610d3a613977565b807ffa473e61110eaa547b55e2e9925734e12a5b708649faf1fda786caddd9fef9956020604051858152a27f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031691823b156107b95760448492836040519586948593634b60f29160e11b8552600485015260248401525af1801561046f57610dc75750f35b81610dd191612b89565b6102b35780f35b50fd5b50346102b3576020610df7610df1366004612b33565b9061357a565b604051908152f35b50346102b35760203660031901126102b35760043563ffffffff81169081810361028157610e2b613aba565b8115610e7d57600c805463ffffffff60401b1916604092831b63ffffffff60401b16179055519081527f91c02f5c8e3c8f8c50bece7837a0d19fe180c1713e50b2b46f2f3e621aec581390602090a180f35b631039347b60e11b8352600483fd5b50346102b357806003193601126102b35760206001600160401b03600c5416604051908152f35b50346102b35760a03660031901126102b357610ecd613aba565b604051610edb606082612b89565b60043565ffffffffffff81168103610281578152366043121561053c57604051610f06606082612b89565b80366084116102b1576024905b608482106110a057505060208201908152608435906001600160a01b03821682036102b1576040830191825265ffffffffffff8351168015801561106f575b61102c575081516001600160a01b03161561101d579160a0917fc419d06ea11a7396e691a8c9784cdd61f5bd1bca4d7264ff83bd970d94c371f79382519061ffff67ffffffffffff0000600154926001600160401b0381515116906001600160401b0319916001600160401b0360401b60208351015160401b16179060406001600160401b0360801b9151015160801b161760401b169360101b1691161717600155600180841b03905116600180841b031960025416176002556110196040518092612a20565ba180f35b6396fbf84360e01b8452600484fd5b63a8cc372f60e01b855260045260016024527f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff16604452606484fd5b5065ffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168111610f52565b602080916110ad8461297c565b815201910190610f13565b50346102b35760203660031901126102b3576004356001600160401b03811161053c5780600401906105006003198236030112610281576110f7613aba565b6101c481016111066003612d44565b50611119611114600d6131a3565b614e6f565b601a5481036114db575b5060ff60015416156114cc576111388361324c565b6001600160401b03600c549181831691829116036114be576111646001600160401b0391959495613393565b16806001600160401b031983161780600c556040519081600d9089905b6003821061149b5750505082916001600160401b037f3d1f5ad2e09154710a3f4e1dd6c15cc469444acbba64191c6edc06e170348d4c9260601c166101808201526101c06101a0820152806111db6101c08201368c6138ce565b0390a267ffffffffffffffff60601b6112137f0000000000000000000000000000000000000000000000000000000000000000614d2c565b60601b16600163ffffffff60401b01600160a01b0319929092161717600c5561014483019160848401916024850190865b60ff811660038110156113275761125b818561302b565b35916003811015611313578060011b92600e84015403611305576112876112828389612ffb565b61324c565b91611292818a61302b565b35928b60018060801b0385168095036102b35760ff956001958b60206112ca6112fe976001600160401b03600c5460601c1693612ffb565b0135916001600160401b03604051966112e4608089612b89565b168652602086015260408501526060840152600d01614f63565b0116611244565b6203d6fb60ea1b8a5260048afd5b634e487b7160e01b8a52603260045260248afd5b88886101a481018786845b61133c8484614fd6565b90508110156113ca57604061135b826113558787614fd6565b9061500b565b013561137361136e836113558888614fd6565b613636565b60038110156113b6579082916001600160401b036113a2602061139c6001976113558c8c614fd6565b0161324c565b168952601601602052604088205501611332565b634e487b7160e01b88526032600452602488fd5b5084846113d76003612d44565b506113e5611114600d6131a3565b601a556040516020810190611410816114026102a486018561401f565b03601f198101835282612b89565b519020601b540361147d57604051611434816114026103646020830195018561401f565b5190206114416003612d44565b5061144f61111460066131a3565b0361148c57805b60038110611462575080f35b602061146e8285612ffb565b01351561147d57600101611456565b63091e7a8560e21b8252600482fd5b63091e7a8560e21b8152600490fd5b60026080826114af600194879e9d9e614ee5565b01930191019091989798611181565b6203d6fb60ea1b8652600486fd5b633998b4d160e11b8452600484fd5b601b555f611123565b50346102b357806003193601126102b35761024b6133b0565b50346102b35760803660031901126102b3576004356001600160401b03811161053c5761152e90369060040161294c565b6024356001600160401b0381116102b1573660648201116102b15760443563ffffffff8116810361047e57606435936001600160401b03851161047a5761157c61024b95369060040161294c565b94909360040191613260565b50346102b35760603660031901126102b35760043560ff8116810361053c57602435906001600160401b038216809203610281576044356115c881612c3b565b916115d66040519384612b89565b8183526115e282612c3b565b602084019490601f1901368637601682019160031115865b84811061164557878688604051928392602084019060208552518091526040840192915b81811061162c575050500390f35b825184528594506020938401939092019160010161161e565b816113b6578061165760019285612ea9565b895284602052604089205461166c8289612c98565b52016115fa565b50346102b35760203660031901126102b3576004356001600160401b03811680910361053c576001600160401b03825460801c16116116b45761024b6133b0565b63d974b5eb60e01b8152600490fd5b50346102b357806003193601126102b3576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102b35760603660031901126102b357611722613aba565b61024b6102463660046131e1565b50346102b357806003193601126102b357602060ff600154166040519015158152f35b50346102b357806003193601126102b3576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102b357806003193601126102b3576117b36003612d44565b5061018061094c600d6131a3565b5060803660031901126102b35780606435806117e4575b5061024b600433613c5e565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b156107d3576040516364eb8f6b60e11b8152918391839182908490829061183b903360048401612cac565b03925af1801561046f57156117d8578161185491612b89565b6102b357805f6117d8565b50346102b35760c03660031901126102b3573660c4116102b3576020610df7600461303c565b50346102b357806003193601126102b3576020610df7612f44565b50346102b35760603660031901126102b357366064116102b3576118c2613aba565b6001600160401b036005541663ffffffff6118e96118e260016003612e65565b6004612e8d565b90549060031b1c1663ffffffff61190c61190560016003612e65565b6003612e8d565b90549060031b1c16908215159182611ae2575b5050611ad0575061193260036004612f1f565b6001600160401b036119637f0000000000000000000000000000000000000000000000000000000000000000614d2c565b166001600160401b031960055416176005556001600160401b03600311610c3c57604051611992606082612b89565b6004815b60648210611ab857505063ffffffff815116158015611a9e575b8015611a81575b8015611a6b575b611a5c576119cd600380612eb6565b8181815b60038110611a325750506003556040519082825b60038210611a1657847fd643c2f7e6f587a4e95793f53ef5ff9f421a0ef4f68db1d3ef2abf074c592b94606086a180f35b60208060019263ffffffff8651168152019301910190916119e5565b9091602060019163ffffffff8551169063ffffffff8560051b92831b921b191617930191016119d1565b63102722ab60e21b8252600482fd5b50620186a063ffffffff604083015116116119be565b5063ffffffff60408201511663ffffffff602083015116116119b7565b5063ffffffff60208201511663ffffffff825116116119b0565b60208091611ac584612b22565b815201910190611996565b63115fd03960e31b8252600452602490fd5b6001600160401b03919250611b2990611b1a7f0000000000000000000000000000000000000000000000000000000000000000614d2c565b93818082119118021884612ea9565b9116105f8061191f565b50346102b357806003193601126102b357604051611b5361028082612b89565b8181528160208201528160408201528160608201528160808201528160a0820152611b7c612cf1565b60c082015260e08101829052610100810182905261012081018290526060610140820152604051606090611bb08282612b89565b8136823761016083015260405190611bc9606083612b89565b604051611bd68282612b89565b81368237825260405190611bea8183612b89565b3682376020820152826040820152610180820152816101a0820152611c0d612d11565b6101c0820152611c1d6003612d44565b6101e08201528161020082015281610220820152611c3b6003612d44565b610240820152610260611c4c612da3565b910152600154601954600c54604051630859bc9d60e31b815293927f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031692600882901c60ff169291602087600481885afa9687156122a857869761226a575b506040516323784bad60e11b8152968688600481895afa801561225f5787906121b9575b610280985060405191611ceb606084612b89565b65ffffffffffff611cfb8a613a23565b16835265ffffffffffff611d0f6001613a23565b16602084015265ffffffffffff611d266002613a23565b166040840152611d34612d11565b5060405193611d44606086612b89565b6001600160401b0360015460401c1685526001600160401b0360015460801c16602086015260015460c01c604086015260018060a01b036002541660405195611d8e606088612b89565b65ffffffffffff8360101c16875260208701526040860152611db06003612d44565b50611dbb60066131a3565b95611dc66003612d44565b50611dd1600d6131a3565b98611dda613816565b9a611de86040519e8f612b89565b8d527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031660208e015260048110156121a55760408d01526001600160a01b03811660608d015260a090811c6001600160401b031660808d015260ff9182161515908c015290611e5e8a612e02565b60c08c01526001600160401b03871660e08c01526001600160401b038760601c166101008c0152166101208a0152610140890152610160880152604051611ea6606082612b89565b611eb06003612e36565b8152611ebc6004612e36565b60208201526001600160401b0360055416604082015261018088015260037f00000000000000000000000000000000000000000000000000000000000000001015612191579063ffffffff92917f00000000000000000000000000000000000000000000000000000000000000006101a08901526101c08801526101e087015260401c166102008501527f00000000000000000000000000000000000000000000000000000000000000001515610220850152610240840152610260830152604051906020825260018060a01b03835116602083015260018060a01b036020840151166040830152611fb660408401516060840190612990565b60018060a01b0360608401511660808301526001600160401b0360808401511660a083015260a0830151151560c0830152611ff960c084015160e084019061299d565b6001600160401b0360e0840151166101408301526001600160401b036101008401511661016083015260ff61012084015116610180830152610140830151906108006101a084015281518061082085015260206108408501930190825b81811061217257505050610160840151816101c085015b60038210612154575050506001600160401b036040610180860151612097610220870182516129c3565b6120aa60208201516102808801906129c3565b0151166102e08401526101a08401519060038210156121405750610260839461213c926103008601526120e76101c0820151610320870190612a20565b6120fb6101e08201516103c0870190612a90565b63ffffffff61020082015116610540860152610220810151151561056086015261212f610240820151610580870190612a90565b0151610700840190612af0565b0390f35b634e487b7160e01b81526021600452602490fd5b60208060019265ffffffffffff86511681520193019101909161206d565b82516001600160a01b0316855260209485019490920191600101612056565b634e487b7160e01b86526021600452602486fd5b634e487b7160e01b8c52602160045260248cfd5b503d80888a3e6121c9818a612b89565b8801976020818a0312612257578051906001600160401b03821161225b570188601f82011215612257578051986121ff8a612c3b565b9161220d6040519384612b89565b8a835260208084019b60051b82010191821161225357602001995b818b1061223b5750506102809850611cd7565b602080916122488d612dee565b8152019a0199612228565b8980fd5b8780fd5b8880fd5b6040513d89823e3d90fd5b9096506020813d6020116122a0575b8161228660209383612b89565b8101031261047a575160ff8116810361047a57955f611cb3565b3d9150612279565b6040513d88823e3d90fd5b50346102b35760203660031901126102b3576004356001600160401b03811680910361053c576122e1613977565b60015460ff8116156123ba578254916001600160401b038316908181036123a5575060607ffe017d06e5dcd2d69418d9361071405ed664c6899e9c48f147301e2419bb64dc916040519081526001600160401b038560401c1660208201526001600160401b038560801c166040820152a160ff1916600155600160801b600160c01b0361238d7f0000000000000000000000000000000000000000000000000000000000000000614d2c565b60801b16906001600160401b0360801b191617815580f35b6371cf511d60e11b8552600452602452604483fd5b633998b4d160e11b8352600483fd5b506040366003190112610482576004356001600160401b0381116104825736602382011215610482578060040135906001600160401b038211610482573660248360071b830101116104825760405161242461010082612b89565b5f815260208101905f825260408101925f84526060820160805260606080515260808201915f835260a08101915f83525f60c08301525f60e0830152612468614be2565b8615612736576040515f815261186081016040526080515261248987612c52565b975f5b888110156125f1578060071b83019060248201916124a983613931565b60846124b760648301612c84565b9335910135908951811080156125e7575b80156125de575b612510575b6124f2825f83876124e6600199614c22565b33600260805151614c52565b5f198951019088510188528852612509828d612c98565b520161248c565b61251981615348565b61252287614ca0565b61252b81614052565b9360038510156125ca576006600186901b0154604095906001600160401b0316836124f2938f8f90948f958e8a976001600160401b0360019e815f9a160660400316905260ff8316905265ffffffffffff8c5460101c169065ffffffffffff61259e8e612597866153db565b0194613a23565b169052818082119118021890529750505050506124d4565b634e487b7160e01b5f52601260045260245ffd5b634e487b7160e01b5f52603260045260245ffd5b508851156124cf565b508a5181116124c8565b84828b61260a60e08861260381614ca0565b0151614d0c565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b15610482576040518092631c438dc560e11b82526064820133600484015260243560248401526060604484015281518091526020608484019201905f5b81811061271d5750505091815f81819503925af18015612712576126ff575b50905181907f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b156107d3576040516301e9a69560e41b815291839183918290849082906126ee903360048401612cac565b03925af1801561046f57610dc75750f35b61270b91505f90612b89565b5f82612692565b6040513d5f823e3d90fd5b8251845286945060209384019390920191600101612673565b63ade576c560e01b5f5260045ffd5b34610482576040366003190112610482576004356001600160401b0381116104825761277590369060040161294c565b90602435906001600160401b03821161048257366064830111610482576127a79263ffffffff36169260040191613644565b005b34610482575f366003190112610482576103206127c4612bbe565b61086f6040518092612925565b3461048257610340366003190112610482573661032411610482577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316330361291257612827600180612b6a565b612836610324355f6013614b44565b6004610e1042045f5b6019811080612908575b156127a75760198110156128f5578060051b83016128678284613924565b5f526015602052803560405f205560198210156128e25761288890356149cc565b6001600160401b0380601454169116016001600160401b0381116128cf57906001600160401b036128ca92166001600160401b03196014541617601455613905565b61283f565b601184634e487b7160e01b5f525260245ffd5b603284634e487b7160e01b5f525260245ffd5b603283634e487b7160e01b5f525260245ffd5b5081811115612849565b63ff0418ed60e01b5f523360045260245ffd5b905f905b6019821061293657505050565b6020806001928551815201930191019091612929565b9181601f84011215610482578235916001600160401b038311610482576020808501948460051b01011161048257565b35906001600160401b038216820361048257565b90600482101561081e5752565b6001600160401b0360408092828151168552826020820151166020860152015116910152565b905f905b600382106129d457505050565b60208060019263ffffffff8651168152019301910190916129c7565b905f905b60038210612a0157505050565b6020806001926001600160401b038651168152019301910190916129f4565b60809065ffffffffffff8151168352612a41602082015160208501906129f0565b604001516001600160a01b0316910152565b606080916001600160401b03815116845260018060801b0360208201511660208501526001600160401b0360408201511660408501520151910152565b905f905b60038210612aa157505050565b6020608082612ab36001948751612a53565b01930191019091612a94565b63ffffffff604080926001600160401b0381511685526001600160401b036020820151166020860152015116910152565b9060c06040612b2093612b04848251612abf565b612b16602082015160608601906129f0565b01519101906129f0565b565b359063ffffffff8216820361048257565b919082810360a0811261048257608013610482578260808101356001600160401b0381116104825760809101809203126104825790565b90600481101561081e5761ff0082549160081b169061ff001916179055565b90601f801991011681019081106001600160401b03821117610c3c57604052565b6001600160401b038111610c3c5760051b90565b6040516103209190612bd08382612b89565b829036903760405191612be38184612b89565b368337610e104204915f5b6019811080612c31575b15612c2c5780612c0b612c279286613924565b5f52601560205260405f2054612c218285613913565b52613905565b612bee565b509150565b5083811115612bf8565b6001600160401b038111610c3c5760051b60200190565b90612c5c82612c3b565b612c696040519182612b89565b8281528092612c7a601f1991612c3b565b0190602036910137565b356001600160a01b03811681036104825790565b80518210156125ca5760209160051b010190565b6001600160a01b039091168152602081019190915260400190565b805467ffffffffffffffff60801b191660809290921b600160801b600160c01b0316919091179055565b60405190612d00606083612b89565b5f6040838281528260208201520152565b60405190612d20606083612b89565b5f8252604051606083612d338284612b89565b5f9260409236823760208201520152565b90612d4e82612baa565b612d5b6040519182612b89565b612d658193612baa565b905f5b828110612d7457505050565b602090604051612d85608082612b89565b5f81525f838201525f60408201525f60608201528184015201612d68565b60405190612db2606083612b89565b81612dbb612cf1565b8152604051606090612dcd8282612b89565b81368237602083015260405191612de48284612b89565b6040913684370152565b51906001600160a01b038216820361048257565b90604051612e11606082612b89565b60406001600160401b0382945481811684528181841c16602085015260801c16910152565b9063ffffffff60405192548181168452818160201c16602085015260401c166040830152612b20606083612b89565b9060ff8091169116039060ff8211612e7957565b634e487b7160e01b5f52601160045260245ffd5b91909160038310156125ca57601c908360031c019260021b1690565b91908201809211612e7957565b600160401b8211610c3c5760038210612ecd575050565b601c6007830160031c8092019260021b1680612f04575b50600103905f5b828110612ef757505050565b5f82820155600101612eeb565b5f198301908154905f199060200360031b1c1690555f612ee4565b90808214612f4057612f32600383612eb6565b546001600160601b03169055565b5050565b612ff86001600160401b03600c5416601954612f606003612d44565b50612f73612f6e60066131a3565b613b62565b612f7d6003612d44565b50612f8b612f6e600d6131a3565b91604051937f4248789549f093fce5fce4a6340536c095f63beac6bf47b4c8b5db134822e8b6602086015260408501526001600160401b038160a01c16606085015260018060a01b0316608084015260a083015260c082015260c08152612ff360e082612b89565b613ba4565b90565b9060038110156125ca5760061b0190565b602080916001600160401b036130218261297c565b1684520135910152565b9060038110156125ca5760051b0190565b60405191606061304c8185612b89565b3684375f5b60ff811660038110156130ca5760ff91816130c261307160019488612ffb565b6040516130a960208201927f29ef5e528625ab0d26b2101381f98e11315d96e5cc7e612357aa96122410c2af8452604083019061300c565b606081526130b8608082612b89565b519020918861302b565b520116613051565b505090506001600160401b03600c54166040516020810190815f905b6003821061314b575050612ff893945060608152613105608082612b89565b519020604051917ffe601a49cf4e6855277bba7c7ef1aeae810c27a84674e3ee44c3be2418cdf59860208401526040830152606082015260608152612ff3608082612b89565b60208060019289518152019701910190956130e6565b90604051613170608082612b89565b60606001829480546001600160401b0381168552828060801b038160401c16602086015260c01c60408501520154910152565b90604051916131b3606084612b89565b5f835b600382106131c357505050565b600260206001926131d386613161565b8152019301910190916131b6565b9190826060910312610482576040516131fb606082612b89565b604061322581839561320c8161297c565b855261321a6020820161297c565b602086015201612b22565b910152565b91908110156125ca5760051b8101359060de1981360301821215610482570190565b356001600160401b03811681036104825790565b6001600160401b03600c5460a01c166001600160401b036132a07f0000000000000000000000000000000000000000000000000000000000000000614d2c565b160361334357505050506132b48282613ea0565b5f915f915b8183106132d957505050156132ca57565b634bf6f02560e11b5f5260045ffd5b919390925f5b60ff811660038110156133355761330661128261331c926133018a8a8a61322a565b612ffb565b6001600160401b03600c5460a01c169083613f70565b61332c575b60010160ff166132df565b60019150613321565b5050929093600101916132b9565b9091929350612b209450613644565b90816020910312610482575180151581036104825790565b8054600160401b600160801b03191660409290921b600160401b600160801b0316919091179055565b6001600160401b03166001600160401b038114612e795760010190565b60405163562aa20160e01b81523360048201527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031690602081602481855afa908115612712575f9161355b575b501590816134e5575b506134d2576001805460ff81161561347c575b60ff1916176001555f546001600160401b0361343e818316613393565b1680916001600160401b031916175f556040519081527f8a28e5c0320c98a7369c776140335d42630ce2d10b257d233aba6dd8313f414160203392a2565b6134a57f0000000000000000000000000000000000000000000000000000000000000000614d2c565b5f8054600160401b600160801b03191660409290921b600160401b600160801b0316919091179055613421565b6301166e8760e11b5f523360045260245ffd5b6040516303e1469160e61b81529150602090829060049082905afa908115612712575f91613521575b506001600160a01b03163314155f61340e565b90506020813d602011613553575b8161353c60209383612b89565b810103126104825761354d90612dee565b5f61350e565b3d915061352f565b613574915060203d602011610535576105278183612b89565b5f613405565b6040612ff892606061358b82612c84565b93613597848201612c84565b8451957f013ee70539082e7657bee5b534abd6697afb04930c618c77ed0384442f95d7d7602088015260018060a01b03168587015260208201358387015260018060a01b03166080860152803560a0860152013560c0840152602081013560e084015201356101008201526101008152612ff361012082612b89565b9060038110156125ca5760051b81013590603e1981360301821215610482570190565b3560ff811681036104825790565b939092936136506140da565b613658614186565b936040519360606136698187612b89565b3686375f5b600381101561369b576001906001600160401b0381831b600d015416613694828961302b565b520161366e565b509193949092946136aa6149fd565b6136b2614a1e565b6136be87848688614289565b5f5f5160206159965f395f51905f525d811561380d5790955f9563ffffffff9091169190865b60038110156137ed576001600160401b038160011b600d015416613708828561302b565b5181036137e1575b87878761372788613721878a61302b565b51612ea9565b841480159061378a575b61377e57846133016001600160401b039461375f9460ff61375861136e8661128298613613565b169161322a565b161161376f576001905b016136e4565b632f10655f60e11b5f5260045ffd5b50505050600190613769565b5063ffffffff600c5460401c16808910908115916137a9575b50613731565b670de0b6b3a76400009150619c409048020211806137c8575b5f6137a3565b50670de0b6b3a76400006201d4c08948020210156137c2565b976001821b1797613710565b50969594505050505016156137fe57565b63de9d11ab60e01b5f5260045ffd5b50505050509050565b61381e612da3565b9060405161382d606082612b89565b63ffffffff6013546001600160401b03811683526001600160401b038160401c16602084015260801c16604082015282525f6020830160408401915b60ff811660038110156138c8578161389f6001600160401b036138bd6001946138a561389860ff986013614968565b95906149cc565b946149cc565b885190846138b4848d5161302b565b9116905261302b565b911690520116613869565b50505050565b908060209392818452848401375f828201840152601f01601f1916010190565b604090612ff89492815281602082015201916138ce565b5f198114612e795760010190565b9060198110156125ca5760051b0190565b91908203918211612e7957565b602001357f000000000000000000000000000000000000000000000000000000000000000090818103613962575050565b6324497bc360e01b5f5260045260245260445ffd5b6040516303e1469160e61b81526020816004817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa908115612712575f916139e9575b506001600160a01b031633036139d657565b630bd4212160e11b5f523360045260245ffd5b90506020813d602011613a1b575b81613a0460209383612b89565b8101031261048257613a1590612dee565b5f6139c4565b3d91506139f7565b60ff1680613a5057507f000000000000000000000000000000000000000000000000000000000000000090565b600103613a7b577f000000000000000000000000000000000000000000000000000000000000000090565b7f000000000000000000000000000000000000000000000000000000000000000090565b6001600160401b038111610c3c57601f01601f191660200190565b613ac2614da9565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316613af536613a9f565b613b026040519182612b89565b3681526020810190365f83375f6020368301015251902090803b156104825760405163967fee2960e01b8152915f918391829084908290613b47903360048401612cac565b03925af1801561271257613b585750565b5f612b2091612b89565b60608151015190606060408160208401510151920151015160405191602083019384526040830152606082015260608152613b9e608082612b89565b51902090565b60429060405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a08152613c3960c082612b89565b51902090602081519101206040519161190160f01b8352600283015260228201522090565b613cc8606092613c6d81613931565b5f613c7a60408301612c84565b918035958691613c88614be2565b613c9183615348565b613c9a85614c22565b613cbd633b9aca006001600160401b03613cb6610ced87614052565b1602614d0c565b013592856002615703565b507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031691823b1561048257613b47925f92836040518096819582946301e9a69560e41b845260048401612cac565b60208101613d3a6001600160401b03825116600a810490613924565b65ffffffffffff7f000000000000000000000000000000000000000000000000000000000000000016809110613e515782516001600160401b0316600581613d8e916001600160401b038094160490614dd8565b1610613e5157604082019163ffffffff83511615613e42577fbabc7101b0d64a5f0f808d4ed303d8ea38cbcdc6220ee0bf17028f2f0287a1da92606092613dd75f806013614b44565b825160138054925193516001600160a01b03199093166001600160401b03929092169190911760409390931b600160401b600160801b03169290921760809190911b63ffffffff60801b16178155613e32905f908190614b44565b613e3f6040518092612abf565ba1565b638d441a4760e01b5f5260045ffd5b6001600160401b038251166309e74dbb60e01b5f5260045260245ffd5b903590601e198136030182121561048257018035906001600160401b0382116104825760200191813603831361048257565b8115613f61577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031691905f5b828110613ee15750505050565b613ef4613eef82858561322a565b61303c565b90613f0d613f0382868661322a565b60c0810190613e6e565b9290863b15610482575f91613f3660405195869384936312c572c160e11b8552600485016138ee565b0381885afa91821561271257600192613f51575b5001613ed4565b5f613f5b91612b89565b5f613f4a565b6326190c7560e11b5f5260045ffd5b919060038310156125ca5782601c0192613f936001600160401b03841682614df8565b90811561400857506001600160401b03808554165b166001600160401b0383161115614000576001600160401b0360408194613fd79315613fec575b011684612cc7565b166001600160401b0319825416179055600190565b613ffb8360048301168861336a565b613fcf565b505050505f90565b6001600160401b03809160011b600d015416613fa8565b919060c08301925f905b6003821061403657505050565b604080826140466001948761300c565b01930191019091614029565b7f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff16811161408657505f90565b7f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff16106140b957600190565b600290565b6001600160401b0390613fc060015460401c9160061b161c1690565b6141037f0000000000000000000000000000000000000000000000000000000000000000614d2c565b6001600160401b03600281600c5460a01c160116906001600160401b03811691821115612f405760015b600360ff82161061413d57505050565b6141478382614df8565b614157575b60010160ff1661412d565b60038110156125ca57600160ff9161417e6001600160401b03600c86011682601c0161336a565b91505061414c565b6001600160401b036141b77f0000000000000000000000000000000000000000000000000000000000000000614d2c565b16905f9081805b60ff811660038110156142645760038210156125ca576001600160401b0360088360011b600d015460c01c0116861015614258575b6141fd8683614df8565b15801561423f575b614234576142128261501b565b614225575b50600160ff915b01166141be565b60019081901b90921791614217565b50600160ff9161421e565b506001600160401b0382601c015460401c168610614205565b936001851b17936141f3565b505090925080156142835781811661427f575f198101181790565b5090565b50505f90565b93909291937f0000000000000000000000000000000000000000000000000000000000000000614882575b6142be8482613ea0565b6040519060606142ce8184612b89565b5f5b8181106148525750505f5b60ff8116600381101561433e5760ff91614337898861432f8561432661431c828f816133018e614316938f60019f61136e613758918f613613565b96613613565b6020810190613e6e565b9290918b61302b565b519386615047565b01166142db565b5050939094505f935f935b600360ff861610156146ba5761436560ff86959495168861302b565b51966003861015945f5b60208a015180821015614697578161438691613924565b966125ca57600188901b600d01546001600160401b03906143ab90603f166040614dd8565b1696878082109118028a519760408c01516143c883831885612ea9565b5f198101908111612e79576143dc91612c98565b5198603484028101996143f48c60011b600d01613161565b848418603486861802046034148585141715612e79578c929b61441b603487871802613a9f565b9c6144296040519e8f612b89565b858718603402808f528e9061443d90613a9f565b602082019190601f1901368337519160348a0201905e81519c8d916001600160401b0360018060801b03602086015116931692955f9f66ffffffffffffff8160081c165f528160160160205260405f20545b6001600160401b0382168b8b180186106145d957505084516001600160401b0316929150508f9161450d61452f9561452760ff6001600160401b037f428a83155d50d870e606ec5bebe8778ddc7f418b2fb38acddbac5c44b4767cfc958180604016911604600160a01b5c5f600160a01b5d60405196878097612a53565b608086015260c060a08601521696169460c083019061557d565b0390a36149cc565b916001600160801b0381116145c257916145b6916001600160401b036145bd9796959461457b7f0000000000000000000000000000000000000000000000000000000000000000614d2c565b90826040519561458c608088612b89565b1685526001600160801b0316602085015216604083015260608201525f600d60018f901b01614f63565b1890612ea9565b61436f565b6306dfcc6560e41b5f52608060045260245260445ffd5b90919297946001019460ff86161561467d575b6001808360ff89161c161461461c5760349060298a015160d01c01986146138188876157ec565b0192919061448f565b97614626866157d3565b86516034919060406001600160401b039182160490614644896149cc565b91816040519316835216907fd4cf6adef40c14d55d85d22ca5a9aedc4990ec0843515ac7131181c71dcece30602060ff891692a3614613565b90508460081c5f528260160160205260405f2054906145ec565b5060ff9399506146ad9196506001929798612ea9565b9601169395929192614349565b919590935093919382156147e4575063ffffffff369116106147de577f0000000000000000000000000000000000000000000000000000000000000000907f00000000000000000000000000000000000000000000000000000000000000006147c9575b5061472857509050565b5f5b60ff811660038110156147c2576147408261501b565b156147b7575f5b85811061475d575050600160ff915b011661472a565b61476f61128283613301848a8961322a565b60038410156125ca576001600160401b03808560011b600d01541691169081811061479e575050600101614747565b83639c55979360e01b5f5260045260245260445260645ffd5b50600160ff91614756565b5050509050565b9050637fffffff600c5460411c16115f61471e565b50509050565b5f5b60ff811660038110156148435760606147ff828561302b565b510151614812575060010160ff166147e6565b9060038110156125ca576001600160401b039060011b600d015416906330283d7560e11b5f5260045260245260445ffd5b63f2ce93c560e01b5f5260045ffd5b602090604051614863608082612b89565b5f81525f83820152606060408201525f606082015281860152016142d0565b600c547f00000000000000000000000000000000000000000000000000000000000000006001600160401b036148b782614d2c565b166001600160401b038360a01c16146132ca57600160a01b600160e01b03906148df90614d2c565b60a01b16906001600160401b0360a01b191617600c556142b4565b814710614951575f80809381938261491181613a9f565b61491e6040519182612b89565b526001600160a01b03165af11561493157565b3d15614942576040513d5f823e3d90fd5b63d6bda27560e01b5f5260045ffd5b504763cf47918160e01b5f5260045260245260445ffd5b919061497383614a53565b909354936001600160401b038086169560401c169460ff8194166149a5575b5082039084039181111502928111150290565b6149c49193506149b990600a810490613924565b94600a810490613924565b93915f614992565b6001600160401b0381116149e6576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b60ff60015416614a0f57612b20614da9565b63a792dfa360e01b5f5260045ffd5b5f5160206159965f395f51905f525c614a445760015f5160206159965f395f51905f525d565b633ee5aeb560e01b5f5260045ffd5b6001810154906001600160401b038260801c1692614a718442613924565b82546001600160401b038160401c1691828102928184041490151715612e795760801c63ffffffff169081156125b657046001600160401b038460401c16908103908111150290610e108042049504936019614acd8688613924565b1015614b39579394600293909301936001600160401b03165b85841180614b2e575b15614b2657601819840190848211612e7957614b16915f528560205260405f205490613924565b928015612e79575f190192614ae6565b945091509150565b506019841015614aef565b5092509250505f9190565b614bc482614bb5614baf614b9360029697614b70614b6b614b6489614a53565b9790612ea9565b6149cc565b946001600160401b036001890196166001600160401b0319875416178655612ea9565b6001600160401b03865460401c169081808210911802186149cc565b8261336a565b614bbe426149cc565b90612cc7565b610e1042045f5201602052614bde60405f20918254612ea9565b9055565b60015460ff8116614a0f5760081c60ff16600481101561081e5760018103614c075750565b6396fe8cdd60e01b5f52600481101561081e5760045260245ffd5b614c2b81615447565b614c325750565b631ecdd20960e31b5f9081526001600160a01b0391909116600452602490fd5b95946054949293918751880194600160581b600160f81b039060581b169060f81b17602085015260081b9160301b9060018060601b03199060601b1617176035820152015260548151019052565b60608101605481515104918215614d07575f9260ff82511690835191614cd860a085019182519460c0870195865190039133906155a1565b505192633b9aca0060e08201926001600160401b03614cfc60ff86519551166140be565b160202019052525152565b505050565b803403614d165750565b6323b18f5f60e01b5f523460045260245260445ffd5b15614d9c5760405163a3b1b31d60e01b815260208160048160645afa8015612712575f90614d63575b6001600160401b0391501690565b506020813d602011614d94575b81614d7d60209383612b89565b81010312610482576001600160401b039051614d55565b3d9150614d70565b6001600160401b03431690565b60ff60015460081c16600481101561081e57600181141580614dcd575b614c075750565b506002811415614dc6565b906001600160401b03809116911603906001600160401b038211612e7957565b60038110156125ca578060011b600d0190601c0154906001600160401b038260801c168310801590614e52575b614e4b576001600160401b0360109260401c16905460c01c908180821191180218011190565b5050505f90565b506001600160401b038154166001600160401b0383161115614e25565b6001600160401b038151511690606081510151906020810190604060606001600160401b03845151169351015191019060606001600160401b03835151169251015192604051946020860196875260408601526060850152608084015260a083015260c082015260c08152613b9e60e082612b89565b600160609180546001600160401b0381168552828060801b038160401c16602086015260c01c60408501520154910152565b8054600160401b600160c01b03191660409290921b600160401b600160c01b0316919091179055565b80546001600160c01b031660c09290921b6001600160c01b031916919091179055565b9190614fc3578051825467ffffffffffffffff19166001600160401b03919091161782556020810151600191606091614fa5906001600160801b031685614f17565b614fbc6001600160401b0360408301511685614f40565b0151910155565b634e487b7160e01b5f525f60045260245ffd5b903590601e198136030182121561048257018035906001600160401b0382116104825760200191606082023603831361048257565b91908110156125ca576060020190565b61503865ffffffffffff615030836013614968565b929093613a23565b16918180821091180218101590565b949360038610156125ca578560011b9182600d015494615071816001600160401b03881696615733565b9591959290921561532f575081158015615314575b615309576001600160401b036150a48761509f8661324c565b614dd8565b16948286118060608b01526152fd5760346150c187600e95613924565b02018089529101546150d285612c52565b9160405160348702820192602085019260208301915b8582106152e0575050505050508060408801525f19840190848211612e795760209161511391612c98565b51910135036152ca579063ffffffff61513a92959394951690818082109118021883612ea9565b918151918161514a876013614968565b9590809487986151598b6153db565b9a65ffffffffffff61516a82613a23565b169b66ffffffffffffff826016019360081c165f5282602052600160405f2054945b019b868d116152ad578d60298c015160d01c9060018d5160f81c14908115916152a2575b8115615298575b5061526b5760ff8e168015615251575b60018781921c161461524457602f8c015160d81c421161523d5780915b8082118015615234575b6152075791603491600193039b039b5b019a999c61518c565b96989b5050505050505061522c939850602097949150613225965b0391036013614b44565b5f1901613924565b508b83116151ee565b5f916151e4565b50989960346001916151fe565b60088f901c5f9081526020879052604090205496506151c7565b6001600160401b03848f61528060ff916149cc565b916379dd2e9b60e11b5f52166004521660245260445ffd5b905081118f6151b7565b8483111591506151b0565b949699505050505061522c93985060209794915061322596615222565b60ff8663ea3e1b1b60e01b5f521660045260245ffd5b8352603481835e60206034605485209283875201940193906150e8565b50505050505050505050565b505050505050505050565b50856001600160401b036153278561324c565b161115615086565b60ff8a6306cdc69760e01b5f521660045260245260445ffd5b65ffffffffffff60015460101c169081811080156153aa575b615369575050565b63a8cc372f60e01b5f5260045260245265ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001660445260645ffd5b5065ffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168111615361565b60ff16806153e857505f90565b60010361541b5765ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001690565b65ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001690565b600160ff818060a01b03831692161b7f00000000000000000000000000000000000000000000000000000000000000001661548157505f90565b8015908115615573575b8115615540575b811561550d575b81156154da575b81156154aa575090565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031614919050565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316811491506154a0565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031681149150615499565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031681149150615492565b308114915061548b565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b9093929360038210156125ca578160011b9081600601908154966001600160401b038816976001600160401b036040169283156125b6576007966156aa946001600160401b038c1604917f67ea8c6eb02e51b67bdca30e8a5ee190cb178492643c0ed715e254b99bc63c8260ff6001600160401b0360405193615624858c614ee5565b60a0608086015260018060a01b03169516931691806156478d60a083019061557d565b0390a461568f6001600160401b0361567e7f0000000000000000000000000000000000000000000000000000000000000000614d2c565b9a8160548b51041601169985614f40565b6001600160801b0391821660409190911c8216011682614f17565b6001600160401b0386166001600160401b031982541617905501805491604051906020808251830101910191602081015b8284106156e9575050505055565b909192948252603485825e605480832095019291906156db565b929394612ff89585615725939485604051975f895260c0890160405288614c52565b61572e83614052565b6155a1565b90918215801590816157b9575b506157af5760405192820183805b82851061576b57603f8101601f1916604052603491900304921490565b93603491506001600160f81b0319813510156157925780828092873701935b01849061574e565b601b90826033198701875e601a600182016015880137019361578a565b5f92508291508190565b90506125ca576001600160f81b031982358116145f615740565b60406001915f1990081b600160a01b5c17600160a01b5d565b9091602f81015160d81c42116158ba57601581015160601c61580d81615447565b15908161582b575b501561582057505050565b612b20925f926158c2565b60298301516040516340c10f1960e01b81529250602091839182916158579160d01c9060048401612cac565b03815f7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165af1908115612712575f9161589b575b505f615815565b6158b4915060203d602011610535576105278183612b89565b5f615894565b612b20926001925b9264ffffffffff821161597d5761591b61591564ffffffffff841694601581015160601c906029600182015160601c91015160d01c916157255f89856040519583875260c0870160405285600388614c52565b926157d3565b60408051848152935f19016001600160401b03160490600281101561081e576001600160401b03606092817fe0534ef6fb8b7537fcd6271c76a9914a73c9f4f104af40ad1e8bfdc874ec60299560ff94602089015216604087015216941692a3565b506306dfcc6560e41b5f52602860045260245260445ffdfe9b779b17422d0df92223018b32b4d1fa46e071723d6817e2486d003becc55f0061018080604052346104615761145e803803809161001d8285610465565b83398101906040818303126104615780516001600160401b03811161046157826100489183016104a3565b60208201519092906001600160401b0381116104615761006892016104a3565b906100736001610488565b906100816040519283610465565b60018252603160f81b6020830190815281519091906001600160401b03811161036657600354600181811c91168015610457575b602082101461034857601f81116103e9575b50806020601f8211600114610385575f9161037a575b508160011b915f199060031b1c1916176003555b83516001600160401b03811161036657600454600181811c9116801561035c575b602082101461034857601f81116102da575b50602094601f8211600114610277579481929394955f9261026c575b50508160011b915f199060031b1c1916176004555b61015e816104e9565b6101205261016b836104e9565b6101405260208151910120918260e05251902080610100524660a0526040519060208201927f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f8452604083015260608201524660808201523060a082015260a081526101d860c082610465565b5190206080523060c05233610160819052600880546001600160a01b0319169091179055604051610f099081610555823960805181610b3b015260a05181610bf8015260c05181610b05015260e05181610b8a01526101005181610bb00152610120518161059a015261014051816105c3015261016051818181610115015281816104140152818161073501526108a20152f35b015190505f80610140565b601f1982169560045f52805f20915f5b8881106102c2575083600195969798106102aa575b505050811b01600455610155565b01515f1960f88460031b161c191690555f808061029c565b91926020600181928685015181550194019201610287565b818111156101245760045f52601f820160051c7f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b60208410610340575b81601f9101920160051c03905f5b828110610333575050610124565b5f82820155600101610325565b5f9150610317565b634e487b7160e01b5f52602260045260245ffd5b90607f1690610112565b634e487b7160e01b5f52604160045260245ffd5b90508201515f6100dd565b60035f9081528181209250601f198416905b8181106103d1575090836001949392106103b9575b5050811b016003556100f1565b8401515f1960f88460031b161c191690555f806103ac565b91926020600181928689015181550194019201610397565b818111156100c75760035f52601f820160051c7fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b6020841061044f575b81601f9101920160051c03905f5b8281106104425750506100c7565b5f82820155600101610434565b5f9150610426565b90607f16906100b5565b5f80fd5b601f909101601f19168101906001600160401b0382119082101761036657604052565b6001600160401b03811161036657601f01601f191660200190565b81601f82011215610461578051906104ba82610488565b926104c86040519485610465565b8284526020838301011161046157815f9260208093018386015e8301015290565b601f815111610514576020815191015160208210610505571790565b5f198260200360031b1b161790565b604460209160405192839163305a27a960e01b83528160048401528051918291826024860152018484015e5f828201840152601f01601f19168101030190fdfe60808060405260033611610011575f80fd5b5f3560e01c90816306fdde031461098a575080630754617214610962578063095ea7b31461092e57806318160ddd146109115780631e9a69501461087a57806323b872dd146107d4578063313ce567146107b95780633644e5151461079757806340c10f191461070e57806370a08231146106d35780637ecebe001461069757806384b0196e1461058557806395d89b411461047957806396c1e522146103dd578063a9059cbb146103a0578063d505accf14610250578063dd62ed3e146101ee578063e01940f3146101ad5763fca3b5aa146100ec575f80fd5b346101a95760203660031901126101a9576004356001600160a01b038116908190036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610194575b61018157600880546001600160a01b031916821790557f726b590ef91a8c76ad05bbe91a57ef84605276528f49cd47d787f558a4e755b65f80a2005b631b0e18f960e11b5f523360045260245ffd5b506008546001600160a01b0316331415610145565b5f80fd5b346101a95760203660031901126101a9576004356001600160a01b038116908190036101a9575f526009602052602060ff60405f2054166040519015158152f35b346101a95760403660031901126101a9576004356001600160a01b038116908190036101a957602435906001600160a01b03821682036101a9575f52600160205260405f209060018060a01b03165f52602052602060405f2054604051908152f35b346101a95760e03660031901126101a9576004356001600160a01b038116908181036101a9576024356001600160a01b038116929091908383036101a957604435936084359060643560ff831683036101a95780421161038e57916103519161035a93855f52600760205260405f20908154916001830190556040519160208301937f6e71edae12b1b97f4d1f60370fef10105fa2faae0126114a169c64845d6126c9855288604085015260608401528a608084015260a083015260c082015260c0815261031f60e082610a66565b51902061032a610b02565b906040519161190160f01b83526002830152602282015260c43591604260a4359220610df1565b90929192610e74565b6001600160a01b0316818103610379576103776001868686610c1e565b005b6325c0072360e11b5f5260045260245260445ffd5b63313c898160e11b5f5260045260245ffd5b346101a95760403660031901126101a9576004356001600160a01b03811681036101a9576103d2906024359033610ad7565b602060405160018152f35b346101a95760403660031901126101a9576004356001600160a01b038116908190036101a957602435908115158092036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610464575b610181575f52600960205260405f209060ff801983541691161790555f80f35b506008546001600160a01b0316331415610444565b346101a9575f3660031901126101a9576040515f6004548060011c9060018116801561057b575b6020831081146105675782855290811561054357506001146104e5575b6104e1836104cd81850382610a66565b604051918291602083526020830190610a42565b0390f35b60045f9081527f8a35acfbc15ff81a39ae7d344fd709f28e8600b4aa8c65c6b64bfe7fe36bd19b939250905b808210610529575090915081016020016104cd6104bd565b919260018160209254838588010152019101909291610511565b60ff191660208086019190915291151560051b840190910191506104cd90506104bd565b634e487b7160e01b5f52602260045260245ffd5b91607f16916104a0565b346101a9575f3660031901126101a9576105be7f0000000000000000000000000000000000000000000000000000000000000000610d9c565b6105e77f0000000000000000000000000000000000000000000000000000000000000000610d9c565b6040516105f5602082610a66565b5f8152610629929160208083019291610637905f368637604051968796600f60f81b885260e08589015260e0880190610a42565b908682036040880152610a42565b914660608601523060808601525f60a086015284830360c086015251918281520191905f5b81811061066a575050500390f35b825184528594506020938401939092019160010161065c565b634e487b7160e01b5f52604160045260245ffd5b346101a95760203660031901126101a9576004356001600160a01b038116908190036101a9575f526007602052602060405f2054604051908152f35b346101a95760203660031901126101a9576004356001600160a01b038116908190036101a9575f525f602052602060405f2054604051908152f35b346101a95760403660031901126101a9576004356001600160a01b03811681036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316141580610782575b6101815761077860209160243590610a87565b6040519015158152f35b506008546001600160a01b0316331415610765565b346101a9575f3660031901126101a95760206107b1610b02565b604051908152f35b346101a9575f3660031901126101a957602060405160068152f35b346101a95760603660031901126101a9576004356001600160a01b0381168082036101a9576024356001600160a01b03811681036101a957604435915f52600160205260405f2060018060a01b0333165f5260205260405f2054925f198410610842575b6103d29350610ad7565b82841061085f5761085a5f846103d296033384610c1e565b610838565b8284637dc7a0d960e11b5f523360045260245260445260645ffd5b346101a95760403660031901126101a9576004356001600160a01b0381168082036101a957337f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03161415806108fc575b61018157156108e957610377905f60243591610cb3565b634b637e8f60e11b5f525f60045260245ffd5b506008546001600160a01b03163314156108d2565b346101a9575f3660031901126101a9576020600254604051908152f35b346101a95760403660031901126101a9576004356001600160a01b03811681036101a95760016103d2916024359033610c1e565b346101a9575f3660031901126101a9576008546040516001600160a01b039091168152602090f35b346101a9575f3660031901126101a9575f6003548060011c90600181168015610a38575b6020831081146105675782855290811561054357506001146109da576104e1836104cd81850382610a66565b60035f9081527fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b939250905b808210610a1e575090915081016020016104cd6104bd565b919260018160209254838588010152019101909291610a06565b91607f16916109ae565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b90601f801991011681019081106001600160401b0382111761068357604052565b6001600160a01b0381165f8181526009602052604090205491929160ff16610ad05715610abd57610ab8915f610cb3565b600190565b63ec442f0560e01b5f525f60045260245ffd5b5050505f90565b91906001600160a01b038316156108e9576001600160a01b03811615610abd57610b0092610cb3565b565b307f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03161480610bf5575b15610b5d577f000000000000000000000000000000000000000000000000000000000000000090565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527f000000000000000000000000000000000000000000000000000000000000000060408201527f000000000000000000000000000000000000000000000000000000000000000060608201524660808201523060a082015260a08152610bef60c082610a66565b51902090565b507f00000000000000000000000000000000000000000000000000000000000000004614610b34565b6001600160a01b031691908215610ca0576001600160a01b0316928315610c8d57825f52600160205260405f20845f526020528160405f2055610c6057505050565b60207f8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b92591604051908152a3565b634a1406b160e11b5f525f60045260245ffd5b63e602df0560e01b5f525f60045260245ffd5b6001600160a01b03169081610d2f57600254838101809111610d1b575f516020610ee95f395f51905f52916020916002555b6001600160a01b03169384610d065780600254036002555b604051908152a3565b845f525f825260405f20818154019055610cfd565b634e487b7160e01b5f52601160045260245ffd5b815f525f60205260405f2054838110610d66575f516020610ee95f395f51905f529184602092855f525f84520360405f2055610ce5565b91905063391434e360e21b5f5260045260245260445260645ffd5b6001600160401b03811161068357601f01601f191660200190565b60ff811690601f8211610de257610db36020610d81565b91610dc16040519384610a66565b60208352610dcf6020610d81565b602084019190601f190136833783525290565b632cd44ac360e21b5f5260045ffd5b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411610e69579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa15610e5e575f516001600160a01b03811615610e5457905f905f90565b505f906001905f90565b6040513d5f823e3d90fd5b5050505f9160039190565b6004811015610ed45780610e86575050565b60018103610e9d5763f645eedf60e01b5f5260045ffd5b60028103610eb8575063fce698f760e01b5f5260045260245ffd5b600314610ec25750565b6335e2f38360e21b5f5260045260245ffd5b634e487b7160e01b5f52602160045260245ffdfeddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef60a08060405234603e5760643b15156080525f80546001600160a01b031916331790556109629081610043823960805181818161037f01526107750152f35b5f80fdfe608060405260033611610010575f80fd5b5f3560e01c806301b573b71461062b5780630bb4b6aa1461058a5780632002e18d146103c957806338871b8a1461025c5780635e280f1114610235578063c9d71ed6146101f0578063d4205af1146100ce5763dbbb415514610070575f80fd5b346100ca5760203660031901126100ca576004356001600160a01b038116908190036100ca575f546001600160a01b03811633036100b7576001600160a01b031916175f55005b6339e7e94b60e01b5f523360045260245ffd5b5f80fd5b346100ca5760403660031901126100ca576004356001600160a01b038116908190036100ca576024356001600160401b0381116100ca57610113903690600401610662565b909161011e82610713565b9061012c6040519283610692565b82825261013883610713565b6020830190601f19013682375f5b848110156101a357825f52600160205260405f20908060051b91828801355f526020526001600160401b0360405f205416855182101561018f5760206001938701015201610146565b634e487b7160e01b5f52603260045260245ffd5b8184604051918291602083019060208452518091526040830191905f5b8181106101ce575050500390f35b82516001600160401b03168452859450602093840193909201916001016101c0565b346100ca5760403660031901126100ca576004356001600160a01b03811681036100ca575f546001600160a01b031633036100b7575f610233916024359061072a565b005b346100ca575f3660031901126100ca575f546040516001600160a01b039091168152602090f35b346100ca5760603660031901126100ca576004356001600160a01b038116908181036100ca576044356001600160401b0381116100ca576102a1903690600401610662565b5f54909391906001600160a01b031633036100b757815f5260026020526102cb60405f20936106c7565b602435036103b657604051933385528060208601528354928360408701527f20089cc18a9ad9af64bb306effafbcc25589e3d26a3745cccf42177353e3ea5160a0600187019788546001600160401b03811660608301526001600160401b0319166080820152a260405160208101938452916001600160fb1b0382116100ca578260409161036d9360051b80918484013781010301601f198101835282610692565b51902090556001600160401b036103a37f000000000000000000000000000000000000000000000000000000000000000061082e565b82546001600160401b0319169116179055005b50631b4178cb60e31b5f5260045260245ffd5b346100ca5760803660031901126100ca576004356001600160a01b038116908190036100ca576024356001600160401b0381116100ca5780360360806003198201126100ca575f54606435906001600160a01b031633036100b75760048301356001600160a01b038116949092908584036100ca5761044f60448601356044358661072a565b60248501358042101561057857508514159384610483575b5050505061047157005b634d0141bd60e11b5f5260045260245ffd5b9293509091606481013591602219018212156100ca5701916004830135926001600160401b0384116100ca576024019183360383136100ca576104c78484836108b6565b506004819592951015610564578690159485610551575b505083156104f6575b50505090501582808080610467565b5f93508460209560649260405194630b135d3f60e11b8652600486015260406024860152816044860152838501378281018201859052601f01601f191601915afa630b135d3f60e11b5f5114601f3d111616808380806104e7565b6001600160a01b031614935085876104de565b634e487b7160e01b5f52602160045260245ffd5b633d91b05f60e01b5f5260045260245ffd5b346100ca5760203660031901126100ca576004356001600160a01b038116908190036100ca575f604080516105c0606082610692565b82815282602082015201525f526002602052606060405f206040516105e58382610692565b6001600160401b03600183549384845201549160406020820191838516835201928219168352604051938452511660208301526001600160401b03199051166040820152f35b346100ca5760203660031901126100ca576004356001600160a01b03811681036100ca5761065a6020916106c7565b604051908152f35b9181601f840112156100ca578235916001600160401b0383116100ca576020808501948460051b0101116100ca57565b90601f801991011681019081106001600160401b038211176106b357604052565b634e487b7160e01b5f52604160045260245ffd5b6001600160a01b03165f90815260026020908152604091829020805460019091015483519283019182526001600160401b0319168284015291815261070d606082610692565b51902090565b6001600160401b0381116106b35760051b60200190565b6001600160a01b03165f8181526002602090815260408083206001835281842086855290925290912054929390926001600160401b03166108175782540361080557906001916107997f000000000000000000000000000000000000000000000000000000000000000061082e565b905f528260205260405f20845f526020526001600160401b0360405f2091166001600160401b031982541617905501906001600160401b038254916040519060208201908319851682526040830152604082526107f7606083610692565b821991519020169116179055565b631b4178cb60e31b5f5260045260245ffd5b83826315f7619f60e11b5f5260045260245260445ffd5b156108a95760405163a3b1b31d60e01b815260208160048160645afa801561089e575f90610865575b6001600160401b0391501690565b506020813d602011610896575b8161087f60209383610692565b810103126100ca576001600160401b039051610857565b3d9150610872565b6040513d5f823e3d90fd5b6001600160401b03431690565b90604183036108e0576108d99250602081013591604082359201355f1a906108ea565b9192909190565b50505f9160029190565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411610957579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa1561089e575f516001600160a01b0381161561094d57905f905f90565b505f906001905f90565b5050505f91600391905660c080604052346106a1576125f6803803809161001c82856106a5565b83398101906020818303126106a1578051906001600160401b0382116106a1570160c0818303126106a1576040519161005660c0846106a5565b61005f826106c8565b835261006d602083016106c8565b6020840190815260408301519092906001600160401b0381116106a157826100969183016106dc565b60408501908152606082015190926001600160401b0382116106a1576100bd9183016106dc565b926060850193845260808201519160ff831683036106a1576080860192835260a0015163ffffffff811681036106a15760a0860190815260643b151560a05263ffffffff81511615610692575163ffffffff16608052516001600160a01b0316938415610645575f546001600160a01b03168514801561067c575b8015610667575b61065457600180546001600160a01b0319168617905561015e5f6107b2565b61016860016107b2565b604051947fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2516001600160a01b0316928315610645576001546001600160a01b03168414610632575f80546001600160a01b031990811686178255600280549091169055600780548088529082527fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891879160208301915b818110610619575050610218925003866106a5565b5f5b85518110156102a95761022d818761074b565b51610239816007610817565b156102975790816001925f5260096020525f5260096020525f6002604082208281558285820155015561026c818861074b565b517fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb705f80a20161021a565b635127298560e11b5f5260045260245ffd5b50836102b45f6107b2565b6102be60016107b2565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a25190518151919060ff8116600381108015610610575b8015610603575b6105ec575f5b600354811015610344578061031d6001926003610773565b838060a01b0391549060031b1c165f52600460205260405f2060ff19815416905501610305565b5084935f805b8282106105845750506001546001600160a01b03165f8181526004602052604090205490915060ff1661057257508251916001600160401b03831161055e5768010000000000000000831161055e5760035483600355808410610533575b5060208401928360035f5260205f205f5b83811061051657505050506001549060ff60a01b9060a01b169060ff60a01b19161760015560405192604084019060408552518091526060840192905f5b8181106104f757867fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf8780888860208301520390a15f5b815180518210156104cf576001600160a01b039061044d90839061074b565b51600154911691906001600160a01b031682146104bc5761046f826005610906565b506020600554116104ad576001917fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c76020604051858152a20161042e565b63368d04e760e21b5f5260045ffd5b50635f27a82d60e01b5f5260045260245ffd5b604051611c97908161095f82396080518181816104460152611773015260a051816107750152f35b82516001600160a01b03168552602094850194909201916001016103f7565b82516001600160a01b0316818301556020909201916001016103b9565b60035f52838060205f20019103905f5b8281106105515750506103a8565b5f82820155600101610543565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b03610596838861074b565b51166001600160a01b0390911610156105dd5760016001600160a01b036105bd838861074b565b511691825f52600460205260405f208260ff19825416179055019061034a565b63af39015160e01b5f5260045ffd5b839063b8f1f4df60e01b5f5260045260245260445ffd5b508360011c8111156102ff565b508381116102f8565b845483526001948501948a945060209093019201610203565b83635f27a82d60e01b5f5260045260245ffd5b63d92e233d60e01b5f5260045ffd5b84635f27a82d60e01b5f5260045260245ffd5b50845f52600660205260405f2054151561013f565b50845f52600460205260ff60405f205416610138565b6350c0eb2960e11b5f5260045ffd5b5f80fd5b601f909101601f19168101906001600160401b0382119082101761055e57604052565b51906001600160a01b03821682036106a157565b9080601f830112156106a1578151916001600160401b03831161055e578260051b906040519361070f60208401866106a5565b84526020808501928201019283116106a157602001905b8282106107335750505090565b60208091610740846106c8565b815201910190610726565b805182101561075f5760209160051b010190565b634e487b7160e01b5f52603260045260245ffd5b805482101561075f575f5260205f2001905f90565b90600281101561079e575f5260205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b6001600160a01b036107c582600a610788565b541615610814576107d781600a610788565b80546001600160a01b0319169055600281101561079e577f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb5f80a2565b50565b906001820191815f528260205260405f20548015155f146108fe575f1981018181116108ea5782545f198101919082116108ea5781810361089f575b5050508054801561088b575f19019061086c8282610773565b8154905f199060031b1b19169055555f526020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b6108d56108af6108bf9386610773565b90549060031b1c92839286610773565b819391549060031b91821b915f19901b19161790565b90555f528360205260405f20555f8080610853565b634e487b7160e01b5f52601160045260245ffd5b505050505f90565b5f828152600182016020526040902054610958578054906801000000000000000082101561055e57826109436108bf846001809601855584610773565b90558054925f520160205260405f2055600190565b50505f9056fe608060405260033611610010575f80fd5b5f3560e01c80630e18b6811461126a57806318cb2b1814611225578063200d2ed214610dc1578063258ae58214610d8557806326eb0f4a14610cb257806342cde4e814610c8f578063452a932014610c6757806346f0975a14610bd25780634cdb99ea14610a6d578063562aa20114610a2f5780637beca40814610a005780638a0dac4a146109c5578063967fee2914610993578063b2fe131e146106c2578063ba90435f146105be578063bc5a537714610576578063bea2080114610546578063c4d252f5146104d6578063cd5ad4c51461046a578063d33219b41461042a578063daf3f08b146101355763f851a4401461010a575f80fd5b34610131575f366003190112610131575f546040516001600160a01b039091168152602090f35b5f80fd5b34610131576040366003190112610131576004356001600160401b0381116101315736602382011215610131578060040135906001600160401b0382116101315760248260051b8201013681116101315760243560ff811691828203610131576101b16101a336365f61145b565b602081519101203330611832565b6101ba8561131f565b946101c860405196876112fe565b8552602085019360240190845b81831061040a57505050835192600383108015610401575b80156103f4575b6103dd575f5b60035481101561023957806102126001926003611a07565b838060a01b0391549060031b1c165f52600460205260405f2060ff198154169055016101fa565b5084935f805b8282106103755750506001546001600160a01b03165f8181526004602052604090205490915060ff1661036357508351906001600160401b03821161034f57600160401b821161034f5760035482600355808310610324575b5060035f5260205f205f5b838110610307576001805460ff60a01b191660a087901b60ff60a01b16179055604080518181527fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf91819089906102fc9083018c6112c2565b9060208301520390a1005b82516001600160a01b0316818301556020909201916001016102a3565b60035f52828060205f20019103905f5b828110610342575050610298565b5f82820155600101610334565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b036103878389611336565b51166001600160a01b0390911610156103ce5760016001600160a01b036103ae8389611336565b511691825f52600460205260405f208260ff19825416179055019061023f565b63af39015160e01b5f5260045ffd5b505063b8f1f4df60e01b5f5260045260245260445ffd5b508360011c8311156101f4565b508383116101ed565b82356001600160a01b0381168103610131578152602092830192016101d5565b34610131575f36600319011261013157602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b34610131576020366003190112610131576004356001600160a01b038116908190036101315761049e6101a336365f61145b565b600280546001600160a01b031916821790557f0cc480c920b59003be60d60bb7b685b220d313037231045fbea988d33938d8675f80a2005b346101315760203660031901126101315760043560018060a01b035f541633141580610531575b61051e5761050a816119b4565b505f516020611c775f395f51905f525f80a2005b636d60e0b760e11b5f523360045260245ffd5b506001546001600160a01b03163314156104fd565b34610131576020366003190112610131576004355f5260096020526020600160405f20015460c01c604051908152f35b34610131576060366003190112610131576004356002811015610131576024356001600160a01b0381168103610131576020916105b691604435916114a0565b604051908152f35b346101315760203660031901126101315760043560028110156101315780159081156106b9576105f160015b600a61135e565b906001600160a01b0361060582600a61135e565b541633036106a6576001600160401b0361062361062d92600a61135e565b5460a01c16611972565b546001600160a01b0381161515908161066e575b5061065f571561065657610654336115c8565b005b6106543361189e565b63483bb49560e11b5f5260045ffd5b6001600160401b03915060a01c166212750081018091116106925742111582610641565b634e487b7160e01b5f52601160045260245ffd5b63a0e5a0d760e01b5f523360045260245ffd5b6105f15f6105ea565b34610131576040366003190112610131576004356001600160a01b038116808203610131576024356001600160401b03811161013157610706903690600401611295565b5f5491939092916001600160a01b03163303610980576107389061072b36858761145b565b6020815191012090611942565b91610744836007611ab0565b1561096d5760406007541161095e5783356001600160e01b03198116906004831061093e575b5061077361176c565b7f0000000000000000000000000000000000000000000000000000000000000000156109155760405163a3b1b31d60e01b815260208160048160645afa90811561090a575f916108d7575b5060209686945f516020611c575f395f51905f52946001600160401b0360028196606096935b604051916107f360a0846112fe565b8b83528e8301918d8352604084019063ffffffff60e01b168152858a8501921682528560808501971687528c5f528f6009905260405f2093518455600184019260018060a01b039060018060a01b039051161660018060a01b0319845416178355519082549060018060c01b0319905160c01b169163ffffffff60a01b9063ffffffff60a01b9060401c16169060018060a01b031617179055019151168519825416179055806108a161176c565b9260405195869416845260408b850152816040850152848401375f828201840152601f01601f19168101030190a3604051908152f35b90506020813d602011610902575b816108f2602093836112fe565b81010312610131575160206107be565b3d91506108e5565b6040513d5f823e3d90fd5b606060209686945f516020611c575f395f51905f52946001600160401b036002819643936107e4565b6001600160e01b0319600484900360031b81901b9091161690508561076a565b63743fa1b960e01b5f5260045ffd5b826335f4554160e21b5f5260045260245ffd5b630bd4212160e11b5f523360045260245ffd5b34610131576040366003190112610131576004356001600160a01b038116810361013157610654906024359033611832565b34610131576020366003190112610131576004356001600160a01b038116810361013157610654906109fb6101a336365f61145b565b61189e565b346101315760203660031901126101315760043560028110156101315780610a2a6106549261170c565b6117cd565b34610131576020366003190112610131576004356001600160a01b03811690819003610131575f526006602052602060405f20541515604051908152f35b3461013157608036600319011261013157600435600281101561013157602435906001600160a01b0382169081830361013157604435926064356001600160401b03811161013157610ac3903690600401611295565b91610acd8461170c565b85421015610bbf57839495610ae591610aea956114a0565b611388565b610af261176c565b6001610aff83600a61135e565b5460e01c0163ffffffff81116106925760405191610b1e6060846112fe565b8483526001600160401b03602084019116815263ffffffff6040840192168252610b4984600a61135e565b92519051915160a09290921b67ffffffffffffffff60a01b166001600160a01b03919091161760e09190911b6001600160e01b0319161790557f470c89c53a70968d24d8b2af0e001beb0863fbc6003a5280e3f274c82916178d6020610bad61176c565b6001600160401b0360405191168152a3005b8563ec6e70f960e01b5f5260045260245ffd5b34610131575f36600319011261013157604051600380548083525f91825260208301917fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b91905b818110610c4857610c4485610c30818703826112fe565b6040519182916020835260208301906112c2565b0390f35b82546001600160a01b0316845260209093019260019283019201610c19565b34610131575f366003190112610131576001546040516001600160a01b039091168152602090f35b34610131575f36600319011261013157602060ff60015460a01c16604051908152f35b34610131576040366003190112610131576004356001600160a01b038116908190036101315760243580151590818103610131575f546001600160a01b03163303610980576001546001600160a01b03168314610d725715610d6157610d19826005611ab0565b505b602060055411610d525760207fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c791604051908152a2005b63368d04e760e21b5f5260045ffd5b610d6c826005611b91565b50610d1b565b82635f27a82d60e01b5f5260045260245ffd5b34610131576040366003190112610131576024356001600160401b03811161013157610db8610654913690600401611295565b90600435611388565b34610131575f36600319011261013157604051610ddf60c0826112fe565b5f80825260208201819052604082015260608082018190526080820152604080519190610e0c81846112fe565b5f5b8181106111fc578360a084015260405180816020600754928381520160075f5260205f20925f5b8181106111e3575050610e4a925003826112fe565b805190610e568261131f565b91610e6460405193846112fe565b808352610e73601f199161131f565b015f5b8181106111ac5750505f5b8151811015610f0f5780610e9760019284611336565b515f52600960205260405f206001600160401b03600260405192610ebc60a0856112fe565b8054845285810154868060a01b038116602086015263ffffffff60e01b8160401b16604086015260c01c60608501520154166080820152610efd8286611336565b52610f088185611336565b5001610e81565b82604051610f1e6040826112fe565b610f295f600a61135e565b60405190610f386060836112fe565b546001600160a01b038116825260a081901c6001600160401b0316602083015260e01c60408201528152610f6e6001600a61135e565b60405190610f7d6060836112fe565b5460018060a01b03811682526001600160401b038160a01c16602083015260e01c6040820152602082015260018060a01b035f541660018060a01b03600254169160018060a01b03600154169360405180602060055491828152019060055f5260205f20905f5b8181106111965750505081610ffa9103826112fe565b6040519361100960c0866112fe565b84526020840194855260408401958652606084019081526080840191825260a084019283526040519586956020875261018087019560018060a01b03905116602088015260018060a01b03905116604087015260018060a01b03905116606086015251926101606080860152835180915260206101a086019401905f5b818110611174575050505191601f198482030160a0850152602080845192838152019301905f5b818110611114575050505160c083015f905b600282106110ce575050500390f35b82939450606060209163ffffffff60406001959651868060a01b0381511684526001600160401b03868201511686850152015116604082015201930191018493926110bf565b9194509192602060a06001926001600160401b0360808951805184528680861b0386820151168685015263ffffffff60e01b60408201511660408501528260608201511660608501520151166080820152019501910191859493926110ad565b82516001600160a01b0316865287965060209586019590920191600101611086565b8254845260209093019260019283019201610fe4565b6020906040516111bd60a0826112fe565b5f81525f838201525f60408201525f60608201525f608082015282828701015201610e76565b8454835260019485019486945060209093019201610e35565b60209060405161120d6060826112fe565b5f81525f838201525f60408201528186015201610e0e565b34610131575f366003190112610131575f546001600160a01b031633141580611255575b61051e5761065461164a565b506001546001600160a01b0316331415611249565b34610131575f366003190112610131576002546001600160a01b031633036106a657610654336115c8565b9181601f84011215610131578235916001600160401b038311610131576020838186019501011161013157565b90602080835192838152019201905f5b8181106112df5750505090565b82516001600160a01b03168452602093840193909201916001016112d2565b90601f801991011681019081106001600160401b0382111761034f57604052565b6001600160401b03811161034f5760051b60200190565b805182101561134a5760209160051b010190565b634e487b7160e01b5f52603260045260245ffd5b906002811015611374575f5260205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b604183066114485760015460a01c60ff16604184048181106114335750505f905f915b8483106113b9575050505050565b60418301808411610692578510610131576113e5906113dc604185870185611a1c565b90939193611a50565b6001600160a01b0382811691168111156103ce57805f52600460205260ff60405f205416156114215750916041810180911161069257916113ab565b635014b04960e11b5f5260045260245ffd5b6359b8466f60e01b5f5260045260245260445ffd5b82632208c62960e01b5f5260045260245ffd5b9291926001600160401b03821161034f5760405191611484601f8201601f1916602001846112fe565b829481845281830111610131578281602093845f960137010152565b91906114ad83600a61135e565b5460e01c916040519260208401927fac783299f36bfe8b946a099bd4f2c2857c965018aa029e44d3fce073b4bdae3a8452600286101561137457604295604086015260018060a01b03166060850152608084015260a083015260a0825261151560c0836112fe565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a081526115a760c0826112fe565b519020915190206040519161190160f01b8352600283015260228201522090565b6001600160a01b0316801561163b576001546001600160a01b03168114610363575f80546001600160a01b0319168217905561160261164a565b61160b5f6117cd565b61161560016117cd565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a2565b63d92e233d60e01b5f5260045ffd5b600280546001600160a01b0319169055604051600780548083525f9182529192917fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891849160208301915b8181106116f35750506116aa925003836112fe565b5f5b82518110156116ee57806116cb6116c560019386611336565b516119b4565b506116d68185611336565b515f516020611c775f395f51905f525f80a2016116ac565b509050565b8454835260019485019487945060209093019201611695565b600281101561137457801580611757575b6117445760011480611730575b61098057565b505f546001600160a01b031633141561172a565b63a252c15160e01b5f523360045260245ffd5b506001546001600160a01b031633141561171d565b63ffffffff7f0000000000000000000000000000000000000000000000000000000000000000164201804211610692576001600160401b0381116117b6576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b6001600160a01b036117e082600a61135e565b54161561182f576117f281600a61135e565b80546001600160a01b03191690556002811015611374577f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb5f80a2565b50565b5f546001600160a01b0392831694939216840361188b57611854929350611942565b611865611860826119b4565b611972565b7fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a2565b83630bd4212160e11b5f5260045260245ffd5b6001600160a01b0316801561163b575f546001600160a01b03168114801561192c575b8015611917575b61036357600180546001600160a01b031916821790556118e75f6117cd565b6118f160016117cd565b7fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2565b50805f52600660205260405f205415156118c8565b50805f52600460205260ff60405f2054166118c1565b604080516001600160a01b039092166020830190815282820193909352815261196c6060826112fe565b51902090565b8042106119a257621275008101809111610692578042116119905750565b631b86403160e11b5f5260045260245ffd5b632d4cba9360e11b5f5260045260245ffd5b906119c0826007611b91565b156119f457815f526009602052600160405f20015460c01c915f5260096020525f6002604082208281558260018201550155565b50635127298560e11b5f5260045260245ffd5b805482101561134a575f5260205f2001905f90565b9060418303611a4657611a3f9250602081013591604082359201355f1a90611b19565b9192909190565b50505f9160029190565b60048110156113745780611a62575050565b60018103611a795763f645eedf60e01b5f5260045ffd5b60028103611a94575063fce698f760e01b5f5260045260245ffd5b600314611a9e5750565b6335e2f38360e21b5f5260045260245ffd5b5f828152600182016020526040902054611b1357805490600160401b82101561034f5782611afe611ae8846001809601855584611a07565b819391549060031b91821b915f19901b19161790565b90558054925f520160205260405f2055600190565b50505f90565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411611b86579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa1561090a575f516001600160a01b03811615611b7c57905f905f90565b505f906001905f90565b5050505f9160039190565b906001820191815f528260205260405f20548015155f14611c4e575f1981018181116106925782545f1981019190821161069257818103611c19575b50505080548015611c05575f190190611be68282611a07565b8154905f199060031b1b19169055555f526020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b611c39611c29611ae89386611a07565b90549060031b1c92839286611a07565b90555f528360205260405f20555f8080611bcd565b505050505f9056fe383b20b35aa4d46bfd174967795de5a64295e90fda4120e124cf94c49a761abfbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb70",
}

// Minter is an auto generated Go binding around an Ethereum contract.
type Minter struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *Minter) GetABI() abi.ABI {
	return c.abi
}

// NewMinter creates a new instance of Minter.
func NewMinter() *Minter {
	parsed, err := MinterMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &Minter{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *Minter) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor((uint256,address,address,address,uint48[3],uint32[3],uint8,uint32,bool,(uint64,uint64,uint32),(uint48,uint64[3],address),(address,address,address[],address[],uint8,uint32)) config, string name, string symbol) returns()
func (minter *Minter) PackConstructor(config Config, name string, symbol string) []byte {
	enc, err := minter.abi.Pack("", config, name, symbol)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xde242ff4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function allowance() view returns(((uint64,uint64,uint32),uint64[3],uint64[3]) left)
func (minter *Minter) PackAllowance() []byte {
	enc, err := minter.abi.Pack("allowance")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xde242ff4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function allowance() view returns(((uint64,uint64,uint32),uint64[3],uint64[3]) left)
func (minter *Minter) TryPackAllowance() ([]byte, error) {
	return minter.abi.Pack("allowance")
}

// UnpackAllowance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xde242ff4.
//
// Solidity: function allowance() view returns(((uint64,uint64,uint32),uint64[3],uint64[3]) left)
func (minter *Minter) UnpackAllowance(data []byte) (IInboxAllowance, error) {
	out, err := minter.abi.Unpack("allowance", data)
	if err != nil {
		return *new(IInboxAllowance), err
	}
	out0 := *abi.ConvertType(out[0], new(IInboxAllowance)).(*IInboxAllowance)
	return out0, nil
}

// PackAnnouncements is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb7f0ce5f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function announcements() view returns((uint64,uint64,uint64)[3])
func (minter *Minter) PackAnnouncements() []byte {
	enc, err := minter.abi.Pack("announcements")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAnnouncements is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb7f0ce5f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function announcements() view returns((uint64,uint64,uint64)[3])
func (minter *Minter) TryPackAnnouncements() ([]byte, error) {
	return minter.abi.Pack("announcements")
}

// UnpackAnnouncements is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb7f0ce5f.
//
// Solidity: function announcements() view returns((uint64,uint64,uint64)[3])
func (minter *Minter) UnpackAnnouncements(data []byte) ([3]IMinterAnnouncement, error) {
	out, err := minter.abi.Unpack("announcements", data)
	if err != nil {
		return *new([3]IMinterAnnouncement), err
	}
	out0 := *abi.ConvertType(out[0], new([3]IMinterAnnouncement)).(*[3]IMinterAnnouncement)
	return out0, nil
}

// PackBurn is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313a737a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function burn((uint256,uint256,address,bytes32) order) payable returns()
func (minter *Minter) PackBurn(order IMinterBurn) []byte {
	enc, err := minter.abi.Pack("burn", order)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBurn is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x313a737a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function burn((uint256,uint256,address,bytes32) order) payable returns()
func (minter *Minter) TryPackBurn(order IMinterBurn) ([]byte, error) {
	return minter.abi.Pack("burn", order)
}

// PackBurnDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x956555c7.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function burnDigest((uint256,uint256,address,bytes32) order, (address,uint256,bytes32,bytes) authorization) view returns(bytes32)
func (minter *Minter) PackBurnDigest(order IMinterBurn, authorization Authorization) []byte {
	enc, err := minter.abi.Pack("burnDigest", order, authorization)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBurnDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x956555c7.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function burnDigest((uint256,uint256,address,bytes32) order, (address,uint256,bytes32,bytes) authorization) view returns(bytes32)
func (minter *Minter) TryPackBurnDigest(order IMinterBurn, authorization Authorization) ([]byte, error) {
	return minter.abi.Pack("burnDigest", order, authorization)
}

// UnpackBurnDigest is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x956555c7.
//
// Solidity: function burnDigest((uint256,uint256,address,bytes32) order, (address,uint256,bytes32,bytes) authorization) view returns(bytes32)
func (minter *Minter) UnpackBurnDigest(data []byte) ([32]byte, error) {
	out, err := minter.abi.Unpack("burnDigest", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackBurnFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe6f2991f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function burnFor((uint256,uint256,address,bytes32) order, (address,uint256,bytes32,bytes) authorization) payable returns()
func (minter *Minter) PackBurnFor(order IMinterBurn, authorization Authorization) []byte {
	enc, err := minter.abi.Pack("burnFor", order, authorization)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBurnFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe6f2991f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function burnFor((uint256,uint256,address,bytes32) order, (address,uint256,bytes32,bytes) authorization) payable returns()
func (minter *Minter) TryPackBurnFor(order IMinterBurn, authorization Authorization) ([]byte, error) {
	return minter.abi.Pack("burnFor", order, authorization)
}

// PackBurnMany is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0fefa5ea.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function burnMany((uint256,uint256,address,bytes32)[] orders, bytes32 sequence) payable returns()
func (minter *Minter) PackBurnMany(orders []IMinterBurn, sequence [32]byte) []byte {
	enc, err := minter.abi.Pack("burnMany", orders, sequence)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBurnMany is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0fefa5ea.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function burnMany((uint256,uint256,address,bytes32)[] orders, bytes32 sequence) payable returns()
func (minter *Minter) TryPackBurnMany(orders []IMinterBurn, sequence [32]byte) ([]byte, error) {
	return minter.abi.Pack("burnMany", orders, sequence)
}

// PackCheckpointDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x24b3d2a0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function checkpointDigest((uint64,bytes32)[3] checkpoint) view returns(bytes32)
func (minter *Minter) PackCheckpointDigest(checkpoint [3]Position) []byte {
	enc, err := minter.abi.Pack("checkpointDigest", checkpoint)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCheckpointDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x24b3d2a0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function checkpointDigest((uint64,bytes32)[3] checkpoint) view returns(bytes32)
func (minter *Minter) TryPackCheckpointDigest(checkpoint [3]Position) ([]byte, error) {
	return minter.abi.Pack("checkpointDigest", checkpoint)
}

// UnpackCheckpointDigest is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x24b3d2a0.
//
// Solidity: function checkpointDigest((uint64,bytes32)[3] checkpoint) view returns(bytes32)
func (minter *Minter) UnpackCheckpointDigest(data []byte) ([32]byte, error) {
	out, err := minter.abi.Unpack("checkpointDigest", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackClose is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc74073a1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function close(address newSuccessor) returns()
func (minter *Minter) PackClose(newSuccessor common.Address) []byte {
	enc, err := minter.abi.Pack("close", newSuccessor)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackClose is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc74073a1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function close(address newSuccessor) returns()
func (minter *Minter) TryPackClose(newSuccessor common.Address) ([]byte, error) {
	return minter.abi.Pack("close", newSuccessor)
}

// PackCursors is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3e7fa1e0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function cursors() view returns((uint64,uint128,uint64,bytes32)[3])
func (minter *Minter) PackCursors() []byte {
	enc, err := minter.abi.Pack("cursors")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCursors is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3e7fa1e0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function cursors() view returns((uint64,uint128,uint64,bytes32)[3])
func (minter *Minter) TryPackCursors() ([]byte, error) {
	return minter.abi.Pack("cursors")
}

// UnpackCursors is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x3e7fa1e0.
//
// Solidity: function cursors() view returns((uint64,uint128,uint64,bytes32)[3])
func (minter *Minter) UnpackCursors(data []byte) ([3]Tally, error) {
	out, err := minter.abi.Unpack("cursors", data)
	if err != nil {
		return *new([3]Tally), err
	}
	out0 := *abi.ConvertType(out[0], new([3]Tally)).(*[3]Tally)
	return out0, nil
}

// PackDeliver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07ab54c1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function deliver(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs) returns()
func (minter *Minter) PackDeliver(attestations []IInboxAttestation, runs [3]IInboxRun) []byte {
	enc, err := minter.abi.Pack("deliver", attestations, runs)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDeliver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07ab54c1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function deliver(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs) returns()
func (minter *Minter) TryPackDeliver(attestations []IInboxAttestation, runs [3]IInboxRun) ([]byte, error) {
	return minter.abi.Pack("deliver", attestations, runs)
}

// PackDeliverPart is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc49bb328.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function deliverPart(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs, uint32 limit) returns()
func (minter *Minter) PackDeliverPart(attestations []IInboxAttestation, runs [3]IInboxRun, limit uint32) []byte {
	enc, err := minter.abi.Pack("deliverPart", attestations, runs, limit)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDeliverPart is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc49bb328.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function deliverPart(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs, uint32 limit) returns()
func (minter *Minter) TryPackDeliverPart(attestations []IInboxAttestation, runs [3]IInboxRun, limit uint32) ([]byte, error) {
	return minter.abi.Pack("deliverPart", attestations, runs, limit)
}

// PackEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x900cf0cf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function epoch() view returns(uint64)
func (minter *Minter) PackEpoch() []byte {
	enc, err := minter.abi.Pack("epoch")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x900cf0cf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function epoch() view returns(uint64)
func (minter *Minter) TryPackEpoch() ([]byte, error) {
	return minter.abi.Pack("epoch")
}

// UnpackEpoch is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x900cf0cf.
//
// Solidity: function epoch() view returns(uint64)
func (minter *Minter) UnpackEpoch(data []byte) (uint64, error) {
	out, err := minter.abi.Unpack("epoch", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackFeeFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xad6f49a3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function feeFor(uint256 amount) view returns(uint256)
func (minter *Minter) PackFeeFor(amount *big.Int) []byte {
	enc, err := minter.abi.Pack("feeFor", amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackFeeFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xad6f49a3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function feeFor(uint256 amount) view returns(uint256)
func (minter *Minter) TryPackFeeFor(amount *big.Int) ([]byte, error) {
	return minter.abi.Pack("feeFor", amount)
}

// UnpackFeeFor is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xad6f49a3.
//
// Solidity: function feeFor(uint256 amount) view returns(uint256)
func (minter *Minter) UnpackFeeFor(data []byte) (*big.Int, error) {
	out, err := minter.abi.Unpack("feeFor", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackGovernance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5aa6e675.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function governance() view returns(address)
func (minter *Minter) PackGovernance() []byte {
	enc, err := minter.abi.Pack("governance")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGovernance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5aa6e675.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function governance() view returns(address)
func (minter *Minter) TryPackGovernance() ([]byte, error) {
	return minter.abi.Pack("governance")
}

// UnpackGovernance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5aa6e675.
//
// Solidity: function governance() view returns(address)
func (minter *Minter) UnpackGovernance(data []byte) (common.Address, error) {
	out, err := minter.abi.Unpack("governance", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackHandOver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdf6acdf9.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function handOver(bytes endorsements) returns()
func (minter *Minter) PackHandOver(endorsements []byte) []byte {
	enc, err := minter.abi.Pack("handOver", endorsements)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackHandOver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdf6acdf9.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function handOver(bytes endorsements) returns()
func (minter *Minter) TryPackHandOver(endorsements []byte) ([]byte, error) {
	return minter.abi.Pack("handOver", endorsements)
}

// PackHandoverDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x223b4b0f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function handoverDigest() view returns(bytes32)
func (minter *Minter) PackHandoverDigest() []byte {
	enc, err := minter.abi.Pack("handoverDigest")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackHandoverDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x223b4b0f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function handoverDigest() view returns(bytes32)
func (minter *Minter) TryPackHandoverDigest() ([]byte, error) {
	return minter.abi.Pack("handoverDigest")
}

// UnpackHandoverDigest is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x223b4b0f.
//
// Solidity: function handoverDigest() view returns(bytes32)
func (minter *Minter) UnpackHandoverDigest(data []byte) ([32]byte, error) {
	out, err := minter.abi.Unpack("handoverDigest", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackHourlySpending is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x022c8cab.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function hourlySpending() view returns(uint256[25])
func (minter *Minter) PackHourlySpending() []byte {
	enc, err := minter.abi.Pack("hourlySpending")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackHourlySpending is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x022c8cab.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function hourlySpending() view returns(uint256[25])
func (minter *Minter) TryPackHourlySpending() ([]byte, error) {
	return minter.abi.Pack("hourlySpending")
}

// UnpackHourlySpending is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x022c8cab.
//
// Solidity: function hourlySpending() view returns(uint256[25])
func (minter *Minter) UnpackHourlySpending(data []byte) ([25]*big.Int, error) {
	out, err := minter.abi.Unpack("hourlySpending", data)
	if err != nil {
		return *new([25]*big.Int), err
	}
	out0 := *abi.ConvertType(out[0], new([25]*big.Int)).(*[25]*big.Int)
	return out0, nil
}

// PackLowerCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfd9ee279.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function lowerCaps((uint64,uint64,uint32) limits) returns()
func (minter *Minter) PackLowerCaps(limits CapLimits) []byte {
	enc, err := minter.abi.Pack("lowerCaps", limits)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackLowerCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfd9ee279.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function lowerCaps((uint64,uint64,uint32) limits) returns()
func (minter *Minter) TryPackLowerCaps(limits CapLimits) ([]byte, error) {
	return minter.abi.Pack("lowerCaps", limits)
}

// PackOffer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7885164c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function offer(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs, uint32 limit, ((uint64,bytes32)[3],bytes)[] newest) returns()
func (minter *Minter) PackOffer(attestations []IInboxAttestation, runs [3]IInboxRun, limit uint32, newest []IInboxAttestation) []byte {
	enc, err := minter.abi.Pack("offer", attestations, runs, limit, newest)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackOffer is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7885164c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function offer(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs, uint32 limit, ((uint64,bytes32)[3],bytes)[] newest) returns()
func (minter *Minter) TryPackOffer(attestations []IInboxAttestation, runs [3]IInboxRun, limit uint32, newest []IInboxAttestation) ([]byte, error) {
	return minter.abi.Pack("offer", attestations, runs, limit, newest)
}

// PackOutbox is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xce11e6ab.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function outbox() view returns((uint64,uint128,uint64,bytes32)[3])
func (minter *Minter) PackOutbox() []byte {
	enc, err := minter.abi.Pack("outbox")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackOutbox is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xce11e6ab.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function outbox() view returns((uint64,uint128,uint64,bytes32)[3])
func (minter *Minter) TryPackOutbox() ([]byte, error) {
	return minter.abi.Pack("outbox")
}

// UnpackOutbox is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xce11e6ab.
//
// Solidity: function outbox() view returns((uint64,uint128,uint64,bytes32)[3])
func (minter *Minter) UnpackOutbox(data []byte) ([3]Tally, error) {
	out, err := minter.abi.Unpack("outbox", data)
	if err != nil {
		return *new([3]Tally), err
	}
	out0 := *abi.ConvertType(out[0], new([3]Tally)).(*[3]Tally)
	return out0, nil
}

// PackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pause() returns()
func (minter *Minter) PackPause() []byte {
	enc, err := minter.abi.Pack("pause")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pause() returns()
func (minter *Minter) TryPackPause() ([]byte, error) {
	return minter.abi.Pack("pause")
}

// PackPauseUnlessResumed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6e40a5ac.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pauseUnlessResumed(uint64 resumedAt) returns()
func (minter *Minter) PackPauseUnlessResumed(resumedAt uint64) []byte {
	enc, err := minter.abi.Pack("pauseUnlessResumed", resumedAt)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPauseUnlessResumed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6e40a5ac.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pauseUnlessResumed(uint64 resumedAt) returns()
func (minter *Minter) TryPackPauseUnlessResumed(resumedAt uint64) ([]byte, error) {
	return minter.abi.Pack("pauseUnlessResumed", resumedAt)
}

// PackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function paused() view returns(bool)
func (minter *Minter) PackPaused() []byte {
	enc, err := minter.abi.Pack("paused")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function paused() view returns(bool)
func (minter *Minter) TryPackPaused() ([]byte, error) {
	return minter.abi.Pack("paused")
}

// UnpackPaused is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5c975abb.
//
// Solidity: function paused() view returns(bool)
func (minter *Minter) UnpackPaused(data []byte) (bool, error) {
	out, err := minter.abi.Unpack("paused", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackPhase is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb1c9fe6e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function phase() view returns(uint8)
func (minter *Minter) PackPhase() []byte {
	enc, err := minter.abi.Pack("phase")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPhase is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb1c9fe6e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function phase() view returns(uint8)
func (minter *Minter) TryPackPhase() ([]byte, error) {
	return minter.abi.Pack("phase")
}

// UnpackPhase is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb1c9fe6e.
//
// Solidity: function phase() view returns(uint8)
func (minter *Minter) UnpackPhase(data []byte) (uint8, error) {
	out, err := minter.abi.Unpack("phase", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackPredecessor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb719d032.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function predecessor() view returns(address)
func (minter *Minter) PackPredecessor() []byte {
	enc, err := minter.abi.Pack("predecessor")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPredecessor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb719d032.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function predecessor() view returns(address)
func (minter *Minter) TryPackPredecessor() ([]byte, error) {
	return minter.abi.Pack("predecessor")
}

// UnpackPredecessor is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb719d032.
//
// Solidity: function predecessor() view returns(address)
func (minter *Minter) UnpackPredecessor(data []byte) (common.Address, error) {
	out, err := minter.abi.Unpack("predecessor", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackReferences is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6d8a3fd9.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function references() view returns(address)
func (minter *Minter) PackReferences() []byte {
	enc, err := minter.abi.Pack("references")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReferences is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6d8a3fd9.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function references() view returns(address)
func (minter *Minter) TryPackReferences() ([]byte, error) {
	return minter.abi.Pack("references")
}

// UnpackReferences is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x6d8a3fd9.
//
// Solidity: function references() view returns(address)
func (minter *Minter) UnpackReferences(data []byte) (common.Address, error) {
	out, err := minter.abi.Unpack("references", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe01940f3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function refused(address recipient) view returns(bool)
func (minter *Minter) PackRefused(recipient common.Address) []byte {
	enc, err := minter.abi.Pack("refused", recipient)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe01940f3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function refused(address recipient) view returns(bool)
func (minter *Minter) TryPackRefused(recipient common.Address) ([]byte, error) {
	return minter.abi.Pack("refused", recipient)
}

// UnpackRefused is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe01940f3.
//
// Solidity: function refused(address recipient) view returns(bool)
func (minter *Minter) UnpackRefused(data []byte) (bool, error) {
	out, err := minter.abi.Unpack("refused", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackRemote is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd598215b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function remote() view returns(address)
func (minter *Minter) PackRemote() []byte {
	enc, err := minter.abi.Pack("remote")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRemote is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd598215b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function remote() view returns(address)
func (minter *Minter) TryPackRemote() ([]byte, error) {
	return minter.abi.Pack("remote")
}

// UnpackRemote is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd598215b.
//
// Solidity: function remote() view returns(address)
func (minter *Minter) UnpackRemote(data []byte) (common.Address, error) {
	out, err := minter.abi.Unpack("remote", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRemoteChainId is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe9518196.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function remoteChainId() view returns(uint256)
func (minter *Minter) PackRemoteChainId() []byte {
	enc, err := minter.abi.Pack("remoteChainId")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRemoteChainId is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe9518196.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function remoteChainId() view returns(uint256)
func (minter *Minter) TryPackRemoteChainId() ([]byte, error) {
	return minter.abi.Pack("remoteChainId")
}

// UnpackRemoteChainId is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe9518196.
//
// Solidity: function remoteChainId() view returns(uint256)
func (minter *Minter) UnpackRemoteChainId(data []byte) (*big.Int, error) {
	out, err := minter.abi.Unpack("remoteChainId", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackRemoteToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd6c0b2c4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function remoteToken() view returns(address)
func (minter *Minter) PackRemoteToken() []byte {
	enc, err := minter.abi.Pack("remoteToken")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRemoteToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd6c0b2c4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function remoteToken() view returns(address)
func (minter *Minter) TryPackRemoteToken() ([]byte, error) {
	return minter.abi.Pack("remoteToken")
}

// UnpackRemoteToken is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd6c0b2c4.
//
// Solidity: function remoteToken() view returns(address)
func (minter *Minter) UnpackRemoteToken(data []byte) (common.Address, error) {
	out, err := minter.abi.Unpack("remoteToken", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRepair is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8507be95.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function repair((uint64,bytes32[3],(uint64,bytes32)[3],uint128[3],(uint8,uint64,uint256)[],((uint64,bytes32)[3],uint64,(uint64,bytes32)[3])[2]) plan) returns()
func (minter *Minter) PackRepair(plan IInboxRepair) []byte {
	enc, err := minter.abi.Pack("repair", plan)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRepair is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8507be95.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function repair((uint64,bytes32[3],(uint64,bytes32)[3],uint128[3],(uint8,uint64,uint256)[],((uint64,bytes32)[3],uint64,(uint64,bytes32)[3])[2]) plan) returns()
func (minter *Minter) TryPackRepair(plan IInboxRepair) ([]byte, error) {
	return minter.abi.Pack("repair", plan)
}

// PackResume is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1cdefecf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function resume(uint64 pauseId) returns()
func (minter *Minter) PackResume(pauseId uint64) []byte {
	enc, err := minter.abi.Pack("resume", pauseId)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackResume is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1cdefecf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function resume(uint64 pauseId) returns()
func (minter *Minter) TryPackResume(pauseId uint64) ([]byte, error) {
	return minter.abi.Pack("resume", pauseId)
}

// PackSetCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x63caf4e6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setCaps((uint64,uint64,uint32) limits) returns()
func (minter *Minter) PackSetCaps(limits CapLimits) []byte {
	enc, err := minter.abi.Pack("setCaps", limits)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x63caf4e6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setCaps((uint64,uint64,uint32) limits) returns()
func (minter *Minter) TryPackSetCaps(limits CapLimits) ([]byte, error) {
	return minter.abi.Pack("setCaps", limits)
}

// PackSetCheckpointSize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x93dea9a1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setCheckpointSize(uint32 size) returns()
func (minter *Minter) PackSetCheckpointSize(size uint32) []byte {
	enc, err := minter.abi.Pack("setCheckpointSize", size)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetCheckpointSize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x93dea9a1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setCheckpointSize(uint32 size) returns()
func (minter *Minter) TryPackSetCheckpointSize(size uint32) ([]byte, error) {
	return minter.abi.Pack("setCheckpointSize", size)
}

// PackSetConfirmations is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x21b0344f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setConfirmations(uint32[3] newConfirmations) returns()
func (minter *Minter) PackSetConfirmations(newConfirmations [3]uint32) []byte {
	enc, err := minter.abi.Pack("setConfirmations", newConfirmations)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetConfirmations is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x21b0344f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setConfirmations(uint32[3] newConfirmations) returns()
func (minter *Minter) TryPackSetConfirmations(newConfirmations [3]uint32) ([]byte, error) {
	return minter.abi.Pack("setConfirmations", newConfirmations)
}

// PackSetRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x96c1e522.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setRefused(address recipient, bool isRefused) returns()
func (minter *Minter) PackSetRefused(recipient common.Address, isRefused bool) []byte {
	enc, err := minter.abi.Pack("setRefused", recipient, isRefused)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetRefused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x96c1e522.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setRefused(address recipient, bool isRefused) returns()
func (minter *Minter) TryPackSetRefused(recipient common.Address, isRefused bool) ([]byte, error) {
	return minter.abi.Pack("setRefused", recipient, isRefused)
}

// PackSetTerms is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8ba155d9.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setTerms((uint48,uint64[3],address) newTerms) returns()
func (minter *Minter) PackSetTerms(newTerms Terms) []byte {
	enc, err := minter.abi.Pack("setTerms", newTerms)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetTerms is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8ba155d9.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setTerms((uint48,uint64[3],address) newTerms) returns()
func (minter *Minter) TryPackSetTerms(newTerms Terms) ([]byte, error) {
	return minter.abi.Pack("setTerms", newTerms)
}

// PackStatus is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x200d2ed2.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function status() view returns((address,address,uint8,address,uint64,bool,(uint64,uint64,uint64),uint64,uint64,uint8,address[],uint48[3],(uint32[3],uint32[3],uint64),uint8,(uint48,uint64[3],address),(uint64,uint128,uint64,bytes32)[3],uint32,bool,(uint64,uint128,uint64,bytes32)[3],((uint64,uint64,uint32),uint64[3],uint64[3])))
func (minter *Minter) PackStatus() []byte {
	enc, err := minter.abi.Pack("status")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackStatus is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x200d2ed2.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function status() view returns((address,address,uint8,address,uint64,bool,(uint64,uint64,uint64),uint64,uint64,uint8,address[],uint48[3],(uint32[3],uint32[3],uint64),uint8,(uint48,uint64[3],address),(uint64,uint128,uint64,bytes32)[3],uint32,bool,(uint64,uint128,uint64,bytes32)[3],((uint64,uint64,uint32),uint64[3],uint64[3])))
func (minter *Minter) TryPackStatus() ([]byte, error) {
	return minter.abi.Pack("status")
}

// UnpackStatus is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x200d2ed2.
//
// Solidity: function status() view returns((address,address,uint8,address,uint64,bool,(uint64,uint64,uint64),uint64,uint64,uint8,address[],uint48[3],(uint32[3],uint32[3],uint64),uint8,(uint48,uint64[3],address),(uint64,uint128,uint64,bytes32)[3],uint32,bool,(uint64,uint128,uint64,bytes32)[3],((uint64,uint64,uint32),uint64[3],uint64[3])))
func (minter *Minter) UnpackStatus(data []byte) (IEndpointStatus, error) {
	out, err := minter.abi.Unpack("status", data)
	if err != nil {
		return *new(IEndpointStatus), err
	}
	out0 := *abi.ConvertType(out[0], new(IEndpointStatus)).(*IEndpointStatus)
	return out0, nil
}

// PackSweepFees is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd113b95c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function sweepFees() returns()
func (minter *Minter) PackSweepFees() []byte {
	enc, err := minter.abi.Pack("sweepFees")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSweepFees is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd113b95c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function sweepFees() returns()
func (minter *Minter) TryPackSweepFees() ([]byte, error) {
	return minter.abi.Pack("sweepFees")
}

// PackTakeOver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x006760e1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function takeOver(uint256[25] hourlySpent, uint256 burstSpent) returns()
func (minter *Minter) PackTakeOver(hourlySpent [25]*big.Int, burstSpent *big.Int) []byte {
	enc, err := minter.abi.Pack("takeOver", hourlySpent, burstSpent)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTakeOver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x006760e1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function takeOver(uint256[25] hourlySpent, uint256 burstSpent) returns()
func (minter *Minter) TryPackTakeOver(hourlySpent [25]*big.Int, burstSpent *big.Int) ([]byte, error) {
	return minter.abi.Pack("takeOver", hourlySpent, burstSpent)
}

// PackToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfc0c546a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function token() view returns(address)
func (minter *Minter) PackToken() []byte {
	enc, err := minter.abi.Pack("token")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfc0c546a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function token() view returns(address)
func (minter *Minter) TryPackToken() ([]byte, error) {
	return minter.abi.Pack("token")
}

// UnpackToken is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xfc0c546a.
//
// Solidity: function token() view returns(address)
func (minter *Minter) UnpackToken(data []byte) (common.Address, error) {
	out, err := minter.abi.Unpack("token", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackVoidWords is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7684e95a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function voidWords(uint8 lane, uint64 index, uint256 count) view returns(uint256[] words)
func (minter *Minter) PackVoidWords(lane uint8, index uint64, count *big.Int) []byte {
	enc, err := minter.abi.Pack("voidWords", lane, index, count)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackVoidWords is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7684e95a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function voidWords(uint8 lane, uint64 index, uint256 count) view returns(uint256[] words)
func (minter *Minter) TryPackVoidWords(lane uint8, index uint64, count *big.Int) ([]byte, error) {
	return minter.abi.Pack("voidWords", lane, index, count)
}

// UnpackVoidWords is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x7684e95a.
//
// Solidity: function voidWords(uint8 lane, uint64 index, uint256 count) view returns(uint256[] words)
func (minter *Minter) UnpackVoidWords(data []byte) ([]*big.Int, error) {
	out, err := minter.abi.Unpack("voidWords", data)
	if err != nil {
		return *new([]*big.Int), err
	}
	out0 := *abi.ConvertType(out[0], new([]*big.Int)).(*[]*big.Int)
	return out0, nil
}

// MinterCapsSet represents a CapsSet event raised by the Minter contract.
type MinterCapsSet struct {
	Limits CapLimits
	Raw    *types.Log // Blockchain specific contextual infos
}

const MinterCapsSetEventName = "CapsSet"

// ContractEventName returns the user-defined event name.
func (MinterCapsSet) ContractEventName() string {
	return MinterCapsSetEventName
}

// UnpackCapsSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event CapsSet((uint64,uint64,uint32) limits)
func (minter *Minter) UnpackCapsSetEvent(log *types.Log) (*MinterCapsSet, error) {
	event := "CapsSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterCapsSet)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterCheckpointSizeSet represents a CheckpointSizeSet event raised by the Minter contract.
type MinterCheckpointSizeSet struct {
	Size uint32
	Raw  *types.Log // Blockchain specific contextual infos
}

const MinterCheckpointSizeSetEventName = "CheckpointSizeSet"

// ContractEventName returns the user-defined event name.
func (MinterCheckpointSizeSet) ContractEventName() string {
	return MinterCheckpointSizeSetEventName
}

// UnpackCheckpointSizeSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event CheckpointSizeSet(uint32 size)
func (minter *Minter) UnpackCheckpointSizeSetEvent(log *types.Log) (*MinterCheckpointSizeSet, error) {
	event := "CheckpointSizeSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterCheckpointSizeSet)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterClosed represents a Closed event raised by the Minter contract.
type MinterClosed struct {
	Successor common.Address
	Raw       *types.Log // Blockchain specific contextual infos
}

const MinterClosedEventName = "Closed"

// ContractEventName returns the user-defined event name.
func (MinterClosed) ContractEventName() string {
	return MinterClosedEventName
}

// UnpackClosedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Closed(address indexed successor)
func (minter *Minter) UnpackClosedEvent(log *types.Log) (*MinterClosed, error) {
	event := "Closed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterClosed)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterConfirmationsSet represents a ConfirmationsSet event raised by the Minter contract.
type MinterConfirmationsSet struct {
	Confirmations [3]uint32
	Raw           *types.Log // Blockchain specific contextual infos
}

const MinterConfirmationsSetEventName = "ConfirmationsSet"

// ContractEventName returns the user-defined event name.
func (MinterConfirmationsSet) ContractEventName() string {
	return MinterConfirmationsSetEventName
}

// UnpackConfirmationsSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event ConfirmationsSet(uint32[3] confirmations)
func (minter *Minter) UnpackConfirmationsSetEvent(log *types.Log) (*MinterConfirmationsSet, error) {
	event := "ConfirmationsSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterConfirmationsSet)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterDelivered represents a Delivered event raised by the Minter contract.
type MinterDelivered struct {
	Lane       uint8
	Chunk      uint64
	Previous   Tally
	Uncredited *big.Int
	Entries    []byte
	Raw        *types.Log // Blockchain specific contextual infos
}

const MinterDeliveredEventName = "Delivered"

// ContractEventName returns the user-defined event name.
func (MinterDelivered) ContractEventName() string {
	return MinterDeliveredEventName
}

// UnpackDeliveredEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Delivered(uint8 indexed lane, uint64 indexed chunk, (uint64,uint128,uint64,bytes32) previous, uint256 uncredited, bytes entries)
func (minter *Minter) UnpackDeliveredEvent(log *types.Log) (*MinterDelivered, error) {
	event := "Delivered"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterDelivered)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterHandedOver represents a HandedOver event raised by the Minter contract.
type MinterHandedOver struct {
	Successor common.Address
	Raw       *types.Log // Blockchain specific contextual infos
}

const MinterHandedOverEventName = "HandedOver"

// ContractEventName returns the user-defined event name.
func (MinterHandedOver) ContractEventName() string {
	return MinterHandedOverEventName
}

// UnpackHandedOverEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event HandedOver(address indexed successor)
func (minter *Minter) UnpackHandedOverEvent(log *types.Log) (*MinterHandedOver, error) {
	event := "HandedOver"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterHandedOver)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterPaused represents a Paused event raised by the Minter contract.
type MinterPaused struct {
	By  common.Address
	Id  uint64
	Raw *types.Log // Blockchain specific contextual infos
}

const MinterPausedEventName = "Paused"

// ContractEventName returns the user-defined event name.
func (MinterPaused) ContractEventName() string {
	return MinterPausedEventName
}

// UnpackPausedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Paused(address indexed by, uint64 id)
func (minter *Minter) UnpackPausedEvent(log *types.Log) (*MinterPaused, error) {
	event := "Paused"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterPaused)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterQueued represents a Queued event raised by the Minter contract.
type MinterQueued struct {
	Lane     uint8
	Chunk    uint64
	Sender   common.Address
	Previous Tally
	Records  []byte
	Raw      *types.Log // Blockchain specific contextual infos
}

const MinterQueuedEventName = "Queued"

// ContractEventName returns the user-defined event name.
func (MinterQueued) ContractEventName() string {
	return MinterQueuedEventName
}

// UnpackQueuedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Queued(uint8 indexed lane, uint64 indexed chunk, address indexed sender, (uint64,uint128,uint64,bytes32) previous, bytes records)
func (minter *Minter) UnpackQueuedEvent(log *types.Log) (*MinterQueued, error) {
	event := "Queued"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterQueued)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterRefusalSet represents a RefusalSet event raised by the Minter contract.
type MinterRefusalSet struct {
	Recipient common.Address
	Refused   bool
	Raw       *types.Log // Blockchain specific contextual infos
}

const MinterRefusalSetEventName = "RefusalSet"

// ContractEventName returns the user-defined event name.
func (MinterRefusalSet) ContractEventName() string {
	return MinterRefusalSetEventName
}

// UnpackRefusalSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event RefusalSet(address indexed recipient, bool refused)
func (minter *Minter) UnpackRefusalSetEvent(log *types.Log) (*MinterRefusalSet, error) {
	event := "RefusalSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterRefusalSet)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterRepaired represents a Repaired event raised by the Minter contract.
type MinterRepaired struct {
	Epoch            uint64
	Previous         [3]Tally
	PreviousRepairAt uint64
	Call             []byte
	Raw              *types.Log // Blockchain specific contextual infos
}

const MinterRepairedEventName = "Repaired"

// ContractEventName returns the user-defined event name.
func (MinterRepaired) ContractEventName() string {
	return MinterRepairedEventName
}

// UnpackRepairedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Repaired(uint64 indexed epoch, (uint64,uint128,uint64,bytes32)[3] previous, uint64 previousRepairAt, bytes call)
func (minter *Minter) UnpackRepairedEvent(log *types.Log) (*MinterRepaired, error) {
	event := "Repaired"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterRepaired)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterResumed represents a Resumed event raised by the Minter contract.
type MinterResumed struct {
	Previous IControlsPause
	Raw      *types.Log // Blockchain specific contextual infos
}

const MinterResumedEventName = "Resumed"

// ContractEventName returns the user-defined event name.
func (MinterResumed) ContractEventName() string {
	return MinterResumedEventName
}

// UnpackResumedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Resumed((uint64,uint64,uint64) previous)
func (minter *Minter) UnpackResumedEvent(log *types.Log) (*MinterResumed, error) {
	event := "Resumed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterResumed)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterSkipped represents a Skipped event raised by the Minter contract.
type MinterSkipped struct {
	Lane   uint8
	Chunk  uint64
	Number uint64
	Reason uint8
	Refund uint64
	Raw    *types.Log // Blockchain specific contextual infos
}

const MinterSkippedEventName = "Skipped"

// ContractEventName returns the user-defined event name.
func (MinterSkipped) ContractEventName() string {
	return MinterSkippedEventName
}

// UnpackSkippedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Skipped(uint8 indexed lane, uint64 indexed chunk, uint64 number, uint8 reason, uint64 refund)
func (minter *Minter) UnpackSkippedEvent(log *types.Log) (*MinterSkipped, error) {
	event := "Skipped"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterSkipped)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterTermsSet represents a TermsSet event raised by the Minter contract.
type MinterTermsSet struct {
	Terms Terms
	Raw   *types.Log // Blockchain specific contextual infos
}

const MinterTermsSetEventName = "TermsSet"

// ContractEventName returns the user-defined event name.
func (MinterTermsSet) ContractEventName() string {
	return MinterTermsSetEventName
}

// UnpackTermsSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event TermsSet((uint48,uint64[3],address) terms)
func (minter *Minter) UnpackTermsSetEvent(log *types.Log) (*MinterTermsSet, error) {
	event := "TermsSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterTermsSet)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// MinterVoided represents a Voided event raised by the Minter contract.
type MinterVoided struct {
	Lane   uint8
	Chunk  uint64
	Number uint64
	Raw    *types.Log // Blockchain specific contextual infos
}

const MinterVoidedEventName = "Voided"

// ContractEventName returns the user-defined event name.
func (MinterVoided) ContractEventName() string {
	return MinterVoidedEventName
}

// UnpackVoidedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Voided(uint8 indexed lane, uint64 indexed chunk, uint64 number)
func (minter *Minter) UnpackVoidedEvent(log *types.Log) (*MinterVoided, error) {
	event := "Voided"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != minter.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(MinterVoided)
	if len(log.Data) > 0 {
		if err := minter.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range minter.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (minter *Minter) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], minter.abi.Errors["AlreadyDeliveredInThisBlock"].ID.Bytes()[:4]) {
		return minter.UnpackAlreadyDeliveredInThisBlockError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["AmountOutOfRange"].ID.Bytes()[:4]) {
		return minter.UnpackAmountOutOfRangeError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BadConfirmations"].ID.Bytes()[:4]) {
		return minter.UnpackBadConfirmationsError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BadFeeRecipient"].ID.Bytes()[:4]) {
		return minter.UnpackBadFeeRecipientError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BadLaneLimits"].ID.Bytes()[:4]) {
		return minter.UnpackBadLaneLimitsError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BadRecipient"].ID.Bytes()[:4]) {
		return minter.UnpackBadRecipientError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BadRoute"].ID.Bytes()[:4]) {
		return minter.UnpackBadRouteError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BridgeNotPaused"].ID.Bytes()[:4]) {
		return minter.UnpackBridgeNotPausedError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["BridgePaused"].ID.Bytes()[:4]) {
		return minter.UnpackBridgePausedError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["CapTooLow"].ID.Bytes()[:4]) {
		return minter.UnpackCapTooLowError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["ConfirmationsChangedRecently"].ID.Bytes()[:4]) {
		return minter.UnpackConfirmationsChangedRecentlyError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["EntryDoesNotFitLane"].ID.Bytes()[:4]) {
		return minter.UnpackEntryDoesNotFitLaneError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["FailedCall"].ID.Bytes()[:4]) {
		return minter.UnpackFailedCallError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["FalseBasis"].ID.Bytes()[:4]) {
		return minter.UnpackFalseBasisError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["HashMismatch"].ID.Bytes()[:4]) {
		return minter.UnpackHashMismatchError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["InsufficientBalance"].ID.Bytes()[:4]) {
		return minter.UnpackInsufficientBalanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["LaneLeftShort"].ID.Bytes()[:4]) {
		return minter.UnpackLaneLeftShortError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["MalformedEntries"].ID.Bytes()[:4]) {
		return minter.UnpackMalformedEntriesError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["MissingEntries"].ID.Bytes()[:4]) {
		return minter.UnpackMissingEntriesError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NoAttestation"].ID.Bytes()[:4]) {
		return minter.UnpackNoAttestationError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NoTransfers"].ID.Bytes()[:4]) {
		return minter.UnpackNoTransfersError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NotASuccessor"].ID.Bytes()[:4]) {
		return minter.UnpackNotASuccessorError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NotAdmin"].ID.Bytes()[:4]) {
		return minter.UnpackNotAdminError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NotLower"].ID.Bytes()[:4]) {
		return minter.UnpackNotLowerError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NotMonitor"].ID.Bytes()[:4]) {
		return minter.UnpackNotMonitorError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NotPredecessor"].ID.Bytes()[:4]) {
		return minter.UnpackNotPredecessorError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["NothingDelivered"].ID.Bytes()[:4]) {
		return minter.UnpackNothingDeliveredError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["OutOfTurn"].ID.Bytes()[:4]) {
		return minter.UnpackOutOfTurnError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["PartTooSmall"].ID.Bytes()[:4]) {
		return minter.UnpackPartTooSmallError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["ReentrancyGuardReentrantCall"].ID.Bytes()[:4]) {
		return minter.UnpackReentrancyGuardReentrantCallError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["ResumedSince"].ID.Bytes()[:4]) {
		return minter.UnpackResumedSinceError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["SafeCastOverflowedUintDowncast"].ID.Bytes()[:4]) {
		return minter.UnpackSafeCastOverflowedUintDowncastError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["StalePlan"].ID.Bytes()[:4]) {
		return minter.UnpackStalePlanError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["WrongChain"].ID.Bytes()[:4]) {
		return minter.UnpackWrongChainError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["WrongFee"].ID.Bytes()[:4]) {
		return minter.UnpackWrongFeeError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["WrongPause"].ID.Bytes()[:4]) {
		return minter.UnpackWrongPauseError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["WrongPhase"].ID.Bytes()[:4]) {
		return minter.UnpackWrongPhaseError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["ZeroCheckpointSize"].ID.Bytes()[:4]) {
		return minter.UnpackZeroCheckpointSizeError(raw[4:])
	}
	if bytes.Equal(raw[:4], minter.abi.Errors["ZeroRefillTime"].ID.Bytes()[:4]) {
		return minter.UnpackZeroRefillTimeError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// MinterAlreadyDeliveredInThisBlock represents a AlreadyDeliveredInThisBlock error raised by the Minter contract.
type MinterAlreadyDeliveredInThisBlock struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AlreadyDeliveredInThisBlock()
func MinterAlreadyDeliveredInThisBlockErrorID() common.Hash {
	return common.HexToHash("0x97ede04a4d7b35e1819e8f0cc7f045ec80e0ae2566026e053f3fbeb623b4a10e")
}

// UnpackAlreadyDeliveredInThisBlockError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AlreadyDeliveredInThisBlock()
func (minter *Minter) UnpackAlreadyDeliveredInThisBlockError(raw []byte) (*MinterAlreadyDeliveredInThisBlock, error) {
	out := new(MinterAlreadyDeliveredInThisBlock)
	if err := minter.abi.UnpackIntoInterface(out, "AlreadyDeliveredInThisBlock", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterAmountOutOfRange represents a AmountOutOfRange error raised by the Minter contract.
type MinterAmountOutOfRange struct {
	Amount  *big.Int
	Minimum *big.Int
	Maximum *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AmountOutOfRange(uint256 amount, uint256 minimum, uint256 maximum)
func MinterAmountOutOfRangeErrorID() common.Hash {
	return common.HexToHash("0xa8cc372fe064e158aa6e1021e50973ef74d2485bf95091271d28522b14f411cb")
}

// UnpackAmountOutOfRangeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AmountOutOfRange(uint256 amount, uint256 minimum, uint256 maximum)
func (minter *Minter) UnpackAmountOutOfRangeError(raw []byte) (*MinterAmountOutOfRange, error) {
	out := new(MinterAmountOutOfRange)
	if err := minter.abi.UnpackIntoInterface(out, "AmountOutOfRange", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBadConfirmations represents a BadConfirmations error raised by the Minter contract.
type MinterBadConfirmations struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadConfirmations()
func MinterBadConfirmationsErrorID() common.Hash {
	return common.HexToHash("0x409c8aace68daa6b20973301176f67112d4f3d44b59634b5ff955c798cc620bf")
}

// UnpackBadConfirmationsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadConfirmations()
func (minter *Minter) UnpackBadConfirmationsError(raw []byte) (*MinterBadConfirmations, error) {
	out := new(MinterBadConfirmations)
	if err := minter.abi.UnpackIntoInterface(out, "BadConfirmations", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBadFeeRecipient represents a BadFeeRecipient error raised by the Minter contract.
type MinterBadFeeRecipient struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadFeeRecipient()
func MinterBadFeeRecipientErrorID() common.Hash {
	return common.HexToHash("0x96fbf843f1a2ff2f8ab0fae5dbf8a9f8171055160bc1b4aa6bf580eb3bd66934")
}

// UnpackBadFeeRecipientError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadFeeRecipient()
func (minter *Minter) UnpackBadFeeRecipientError(raw []byte) (*MinterBadFeeRecipient, error) {
	out := new(MinterBadFeeRecipient)
	if err := minter.abi.UnpackIntoInterface(out, "BadFeeRecipient", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBadLaneLimits represents a BadLaneLimits error raised by the Minter contract.
type MinterBadLaneLimits struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadLaneLimits()
func MinterBadLaneLimitsErrorID() common.Hash {
	return common.HexToHash("0x265d3561e30015e9d0a55c7db95289539d193d3422b45619f64ae1e37b32c1cc")
}

// UnpackBadLaneLimitsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadLaneLimits()
func (minter *Minter) UnpackBadLaneLimitsError(raw []byte) (*MinterBadLaneLimits, error) {
	out := new(MinterBadLaneLimits)
	if err := minter.abi.UnpackIntoInterface(out, "BadLaneLimits", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBadRecipient represents a BadRecipient error raised by the Minter contract.
type MinterBadRecipient struct {
	Recipient common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadRecipient(address recipient)
func MinterBadRecipientErrorID() common.Hash {
	return common.HexToHash("0xf66e904851b37b80accff44adee209ff00dc29eeb445bb1edb327e45cf1f9315")
}

// UnpackBadRecipientError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadRecipient(address recipient)
func (minter *Minter) UnpackBadRecipientError(raw []byte) (*MinterBadRecipient, error) {
	out := new(MinterBadRecipient)
	if err := minter.abi.UnpackIntoInterface(out, "BadRecipient", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBadRoute represents a BadRoute error raised by the Minter contract.
type MinterBadRoute struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadRoute()
func MinterBadRouteErrorID() common.Hash {
	return common.HexToHash("0xc4c321d1b7eff1a5ecccbce5d9575efbe9350780bfd6b77fecc531ef33de1cc4")
}

// UnpackBadRouteError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadRoute()
func (minter *Minter) UnpackBadRouteError(raw []byte) (*MinterBadRoute, error) {
	out := new(MinterBadRoute)
	if err := minter.abi.UnpackIntoInterface(out, "BadRoute", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBridgeNotPaused represents a BridgeNotPaused error raised by the Minter contract.
type MinterBridgeNotPaused struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BridgeNotPaused()
func MinterBridgeNotPausedErrorID() common.Hash {
	return common.HexToHash("0x733169a23e3351fb2f4906c76eeea36a98063ad44179539d06e177f8ac17bbd6")
}

// UnpackBridgeNotPausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BridgeNotPaused()
func (minter *Minter) UnpackBridgeNotPausedError(raw []byte) (*MinterBridgeNotPaused, error) {
	out := new(MinterBridgeNotPaused)
	if err := minter.abi.UnpackIntoInterface(out, "BridgeNotPaused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterBridgePaused represents a BridgePaused error raised by the Minter contract.
type MinterBridgePaused struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BridgePaused()
func MinterBridgePausedErrorID() common.Hash {
	return common.HexToHash("0xa792dfa3fb24493cee8b0e7ac02691be17dc3a12379ad382ad5d670c97361673")
}

// UnpackBridgePausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BridgePaused()
func (minter *Minter) UnpackBridgePausedError(raw []byte) (*MinterBridgePaused, error) {
	out := new(MinterBridgePaused)
	if err := minter.abi.UnpackIntoInterface(out, "BridgePaused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterCapTooLow represents a CapTooLow error raised by the Minter contract.
type MinterCapTooLow struct {
	Cap *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error CapTooLow(uint256 cap)
func MinterCapTooLowErrorID() common.Hash {
	return common.HexToHash("0x09e74dbb46475514ba1ae00cd765b110b23291d885875d4ce589d75be042353b")
}

// UnpackCapTooLowError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error CapTooLow(uint256 cap)
func (minter *Minter) UnpackCapTooLowError(raw []byte) (*MinterCapTooLow, error) {
	out := new(MinterCapTooLow)
	if err := minter.abi.UnpackIntoInterface(out, "CapTooLow", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterConfirmationsChangedRecently represents a ConfirmationsChangedRecently error raised by the Minter contract.
type MinterConfirmationsChangedRecently struct {
	ChangedAt uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ConfirmationsChangedRecently(uint64 changedAt)
func MinterConfirmationsChangedRecentlyErrorID() common.Hash {
	return common.HexToHash("0x8afe81c8deb47e3056e71bc858512bee57564a35dd585193e693a781b6fafe50")
}

// UnpackConfirmationsChangedRecentlyError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ConfirmationsChangedRecently(uint64 changedAt)
func (minter *Minter) UnpackConfirmationsChangedRecentlyError(raw []byte) (*MinterConfirmationsChangedRecently, error) {
	out := new(MinterConfirmationsChangedRecently)
	if err := minter.abi.UnpackIntoInterface(out, "ConfirmationsChangedRecently", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterEntryDoesNotFitLane represents a EntryDoesNotFitLane error raised by the Minter contract.
type MinterEntryDoesNotFitLane struct {
	Lane   uint8
	Number uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error EntryDoesNotFitLane(uint8 lane, uint64 number)
func MinterEntryDoesNotFitLaneErrorID() common.Hash {
	return common.HexToHash("0xf3ba5d3632fc2e1da900403e0ba902ee5e49aa6efa8262655d4ac60efc58d6b5")
}

// UnpackEntryDoesNotFitLaneError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error EntryDoesNotFitLane(uint8 lane, uint64 number)
func (minter *Minter) UnpackEntryDoesNotFitLaneError(raw []byte) (*MinterEntryDoesNotFitLane, error) {
	out := new(MinterEntryDoesNotFitLane)
	if err := minter.abi.UnpackIntoInterface(out, "EntryDoesNotFitLane", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterFailedCall represents a FailedCall error raised by the Minter contract.
type MinterFailedCall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error FailedCall()
func MinterFailedCallErrorID() common.Hash {
	return common.HexToHash("0xd6bda27508c0fb6d8a39b4b122878dab26f731a7d4e4abe711dd3731899052a4")
}

// UnpackFailedCallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error FailedCall()
func (minter *Minter) UnpackFailedCallError(raw []byte) (*MinterFailedCall, error) {
	out := new(MinterFailedCall)
	if err := minter.abi.UnpackIntoInterface(out, "FailedCall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterFalseBasis represents a FalseBasis error raised by the Minter contract.
type MinterFalseBasis struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error FalseBasis()
func MinterFalseBasisErrorID() common.Hash {
	return common.HexToHash("0x2479ea14512296832a9049203d48e912a23f596a2060a168043f411a2797687d")
}

// UnpackFalseBasisError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error FalseBasis()
func (minter *Minter) UnpackFalseBasisError(raw []byte) (*MinterFalseBasis, error) {
	out := new(MinterFalseBasis)
	if err := minter.abi.UnpackIntoInterface(out, "FalseBasis", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterHashMismatch represents a HashMismatch error raised by the Minter contract.
type MinterHashMismatch struct {
	Lane uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error HashMismatch(uint8 lane)
func MinterHashMismatchErrorID() common.Hash {
	return common.HexToHash("0xea3e1b1b94cd8cafee2d4df3d0f7c97cf9c166d0c098bd4989c2c23920163d6b")
}

// UnpackHashMismatchError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error HashMismatch(uint8 lane)
func (minter *Minter) UnpackHashMismatchError(raw []byte) (*MinterHashMismatch, error) {
	out := new(MinterHashMismatch)
	if err := minter.abi.UnpackIntoInterface(out, "HashMismatch", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterInsufficientBalance represents a InsufficientBalance error raised by the Minter contract.
type MinterInsufficientBalance struct {
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func MinterInsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xcf4791818fba6e019216eb4864093b4947f674afada5d305e57d598b641dad1d")
}

// UnpackInsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func (minter *Minter) UnpackInsufficientBalanceError(raw []byte) (*MinterInsufficientBalance, error) {
	out := new(MinterInsufficientBalance)
	if err := minter.abi.UnpackIntoInterface(out, "InsufficientBalance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterLaneLeftShort represents a LaneLeftShort error raised by the Minter contract.
type MinterLaneLeftShort struct {
	Lane       uint8
	Cursor     uint64
	Checkpoint uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error LaneLeftShort(uint8 lane, uint64 cursor, uint64 checkpoint)
func MinterLaneLeftShortErrorID() common.Hash {
	return common.HexToHash("0x9c5597937e8fd68d49942fe7e4a010160355da30371c0505f25f5b2c7d29745f")
}

// UnpackLaneLeftShortError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error LaneLeftShort(uint8 lane, uint64 cursor, uint64 checkpoint)
func (minter *Minter) UnpackLaneLeftShortError(raw []byte) (*MinterLaneLeftShort, error) {
	out := new(MinterLaneLeftShort)
	if err := minter.abi.UnpackIntoInterface(out, "LaneLeftShort", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterMalformedEntries represents a MalformedEntries error raised by the Minter contract.
type MinterMalformedEntries struct {
	Lane   uint8
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error MalformedEntries(uint8 lane, uint256 length)
func MinterMalformedEntriesErrorID() common.Hash {
	return common.HexToHash("0x06cdc697308c2ca0ae40905cd7c0cf1d788b498ccb50291e1ed8f1486141dc95")
}

// UnpackMalformedEntriesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error MalformedEntries(uint8 lane, uint256 length)
func (minter *Minter) UnpackMalformedEntriesError(raw []byte) (*MinterMalformedEntries, error) {
	out := new(MinterMalformedEntries)
	if err := minter.abi.UnpackIntoInterface(out, "MalformedEntries", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterMissingEntries represents a MissingEntries error raised by the Minter contract.
type MinterMissingEntries struct {
	Lane   uint8
	Cursor uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error MissingEntries(uint8 lane, uint64 cursor)
func MinterMissingEntriesErrorID() common.Hash {
	return common.HexToHash("0x60507aea813e8ee190527da394d2b1c06400089e60be1fd886b4ae7bf65a870d")
}

// UnpackMissingEntriesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error MissingEntries(uint8 lane, uint64 cursor)
func (minter *Minter) UnpackMissingEntriesError(raw []byte) (*MinterMissingEntries, error) {
	out := new(MinterMissingEntries)
	if err := minter.abi.UnpackIntoInterface(out, "MissingEntries", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNoAttestation represents a NoAttestation error raised by the Minter contract.
type MinterNoAttestation struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NoAttestation()
func MinterNoAttestationErrorID() common.Hash {
	return common.HexToHash("0x4c3218eabfdb1c461133c102fe4dd7a1075c8f3e7a650e812540b50d001fe9af")
}

// UnpackNoAttestationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NoAttestation()
func (minter *Minter) UnpackNoAttestationError(raw []byte) (*MinterNoAttestation, error) {
	out := new(MinterNoAttestation)
	if err := minter.abi.UnpackIntoInterface(out, "NoAttestation", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNoTransfers represents a NoTransfers error raised by the Minter contract.
type MinterNoTransfers struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NoTransfers()
func MinterNoTransfersErrorID() common.Hash {
	return common.HexToHash("0xade576c50ff003dda99aafc7a42505cfef37c25c8bdac7538037b99eaeb141ac")
}

// UnpackNoTransfersError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NoTransfers()
func (minter *Minter) UnpackNoTransfersError(raw []byte) (*MinterNoTransfers, error) {
	out := new(MinterNoTransfers)
	if err := minter.abi.UnpackIntoInterface(out, "NoTransfers", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNotASuccessor represents a NotASuccessor error raised by the Minter contract.
type MinterNotASuccessor struct {
	Candidate common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotASuccessor(address candidate)
func MinterNotASuccessorErrorID() common.Hash {
	return common.HexToHash("0x14c2cbd54db957adf4817a6d84de53dfffe82768f17144f0d56a47794c145cac")
}

// UnpackNotASuccessorError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotASuccessor(address candidate)
func (minter *Minter) UnpackNotASuccessorError(raw []byte) (*MinterNotASuccessor, error) {
	out := new(MinterNotASuccessor)
	if err := minter.abi.UnpackIntoInterface(out, "NotASuccessor", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNotAdmin represents a NotAdmin error raised by the Minter contract.
type MinterNotAdmin struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotAdmin(address caller)
func MinterNotAdminErrorID() common.Hash {
	return common.HexToHash("0x17a8424239494df835a470bd5e48f10a94b5febfef662a1917fe31decebbedeb")
}

// UnpackNotAdminError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotAdmin(address caller)
func (minter *Minter) UnpackNotAdminError(raw []byte) (*MinterNotAdmin, error) {
	out := new(MinterNotAdmin)
	if err := minter.abi.UnpackIntoInterface(out, "NotAdmin", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNotLower represents a NotLower error raised by the Minter contract.
type MinterNotLower struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotLower()
func MinterNotLowerErrorID() common.Hash {
	return common.HexToHash("0xefadffe65ab7668d0de6e17a0398f327cafd95559ebfb9f56e1f27cc60cd0271")
}

// UnpackNotLowerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotLower()
func (minter *Minter) UnpackNotLowerError(raw []byte) (*MinterNotLower, error) {
	out := new(MinterNotLower)
	if err := minter.abi.UnpackIntoInterface(out, "NotLower", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNotMonitor represents a NotMonitor error raised by the Minter contract.
type MinterNotMonitor struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotMonitor(address caller)
func MinterNotMonitorErrorID() common.Hash {
	return common.HexToHash("0x022cdd0e1eba3207256401dddc058da6ba729e5b14740857762c3304df564a80")
}

// UnpackNotMonitorError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotMonitor(address caller)
func (minter *Minter) UnpackNotMonitorError(raw []byte) (*MinterNotMonitor, error) {
	out := new(MinterNotMonitor)
	if err := minter.abi.UnpackIntoInterface(out, "NotMonitor", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNotPredecessor represents a NotPredecessor error raised by the Minter contract.
type MinterNotPredecessor struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotPredecessor(address caller)
func MinterNotPredecessorErrorID() common.Hash {
	return common.HexToHash("0xff0418ed3c0728d8328046006d8d20be276619d9d96897563ea5a99bfb16e5ba")
}

// UnpackNotPredecessorError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotPredecessor(address caller)
func (minter *Minter) UnpackNotPredecessorError(raw []byte) (*MinterNotPredecessor, error) {
	out := new(MinterNotPredecessor)
	if err := minter.abi.UnpackIntoInterface(out, "NotPredecessor", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterNothingDelivered represents a NothingDelivered error raised by the Minter contract.
type MinterNothingDelivered struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NothingDelivered()
func MinterNothingDeliveredErrorID() common.Hash {
	return common.HexToHash("0xf2ce93c5a637974441c9babef6cd12bef89b0af34eec0804aa9ea6708dada653")
}

// UnpackNothingDeliveredError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NothingDelivered()
func (minter *Minter) UnpackNothingDeliveredError(raw []byte) (*MinterNothingDelivered, error) {
	out := new(MinterNothingDelivered)
	if err := minter.abi.UnpackIntoInterface(out, "NothingDelivered", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterOutOfTurn represents a OutOfTurn error raised by the Minter contract.
type MinterOutOfTurn struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error OutOfTurn()
func MinterOutOfTurnErrorID() common.Hash {
	return common.HexToHash("0xde9d11ab9e95863fa33f731d38c6ff5a88ac348946b68aab4e65ff59cb6eb1ce")
}

// UnpackOutOfTurnError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error OutOfTurn()
func (minter *Minter) UnpackOutOfTurnError(raw []byte) (*MinterOutOfTurn, error) {
	out := new(MinterOutOfTurn)
	if err := minter.abi.UnpackIntoInterface(out, "OutOfTurn", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterPartTooSmall represents a PartTooSmall error raised by the Minter contract.
type MinterPartTooSmall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error PartTooSmall()
func MinterPartTooSmallErrorID() common.Hash {
	return common.HexToHash("0x5e20cabed139567ab8ca746402e72b98ad3693d4557b17857daa03ecd43f2cb5")
}

// UnpackPartTooSmallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error PartTooSmall()
func (minter *Minter) UnpackPartTooSmallError(raw []byte) (*MinterPartTooSmall, error) {
	out := new(MinterPartTooSmall)
	if err := minter.abi.UnpackIntoInterface(out, "PartTooSmall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterReentrancyGuardReentrantCall represents a ReentrancyGuardReentrantCall error raised by the Minter contract.
type MinterReentrancyGuardReentrantCall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ReentrancyGuardReentrantCall()
func MinterReentrancyGuardReentrantCallErrorID() common.Hash {
	return common.HexToHash("0x3ee5aeb571de7fc460830b4d0017439a1ca56fb0bc39062227ade4fe4a24c1ca")
}

// UnpackReentrancyGuardReentrantCallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ReentrancyGuardReentrantCall()
func (minter *Minter) UnpackReentrancyGuardReentrantCallError(raw []byte) (*MinterReentrancyGuardReentrantCall, error) {
	out := new(MinterReentrancyGuardReentrantCall)
	if err := minter.abi.UnpackIntoInterface(out, "ReentrancyGuardReentrantCall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterResumedSince represents a ResumedSince error raised by the Minter contract.
type MinterResumedSince struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ResumedSince()
func MinterResumedSinceErrorID() common.Hash {
	return common.HexToHash("0xd974b5ebc98f72fe8153390222564d1015655aca1c3bf9c986b4c7c687b565bb")
}

// UnpackResumedSinceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ResumedSince()
func (minter *Minter) UnpackResumedSinceError(raw []byte) (*MinterResumedSince, error) {
	out := new(MinterResumedSince)
	if err := minter.abi.UnpackIntoInterface(out, "ResumedSince", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterSafeCastOverflowedUintDowncast represents a SafeCastOverflowedUintDowncast error raised by the Minter contract.
type MinterSafeCastOverflowedUintDowncast struct {
	Bits  uint8
	Value *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func MinterSafeCastOverflowedUintDowncastErrorID() common.Hash {
	return common.HexToHash("0x6dfcc6503a32754ce7a89698e18201fc5294fd4aad43edefee786f88423b1a12")
}

// UnpackSafeCastOverflowedUintDowncastError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func (minter *Minter) UnpackSafeCastOverflowedUintDowncastError(raw []byte) (*MinterSafeCastOverflowedUintDowncast, error) {
	out := new(MinterSafeCastOverflowedUintDowncast)
	if err := minter.abi.UnpackIntoInterface(out, "SafeCastOverflowedUintDowncast", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterStalePlan represents a StalePlan error raised by the Minter contract.
type MinterStalePlan struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error StalePlan()
func MinterStalePlanErrorID() common.Hash {
	return common.HexToHash("0x0f5bec00c5cc4b21a22e9fdf3b4ee347668612cc4648c89fc2df7c4d50df51ad")
}

// UnpackStalePlanError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error StalePlan()
func (minter *Minter) UnpackStalePlanError(raw []byte) (*MinterStalePlan, error) {
	out := new(MinterStalePlan)
	if err := minter.abi.UnpackIntoInterface(out, "StalePlan", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterWrongChain represents a WrongChain error raised by the Minter contract.
type MinterWrongChain struct {
	Given    *big.Int
	Expected *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongChain(uint256 given, uint256 expected)
func MinterWrongChainErrorID() common.Hash {
	return common.HexToHash("0x24497bc308635bccbc06f4997297d2158da178be2267eeead419bfdb19d42d4b")
}

// UnpackWrongChainError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongChain(uint256 given, uint256 expected)
func (minter *Minter) UnpackWrongChainError(raw []byte) (*MinterWrongChain, error) {
	out := new(MinterWrongChain)
	if err := minter.abi.UnpackIntoInterface(out, "WrongChain", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterWrongFee represents a WrongFee error raised by the Minter contract.
type MinterWrongFee struct {
	Paid *big.Int
	Due  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongFee(uint256 paid, uint256 due)
func MinterWrongFeeErrorID() common.Hash {
	return common.HexToHash("0x23b18f5f5e83b64f64fb1b28a90cb03c4f9ce8ceb2693b31fe14ebed9321256f")
}

// UnpackWrongFeeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongFee(uint256 paid, uint256 due)
func (minter *Minter) UnpackWrongFeeError(raw []byte) (*MinterWrongFee, error) {
	out := new(MinterWrongFee)
	if err := minter.abi.UnpackIntoInterface(out, "WrongFee", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterWrongPause represents a WrongPause error raised by the Minter contract.
type MinterWrongPause struct {
	Named  uint64
	Latest uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongPause(uint64 named, uint64 latest)
func MinterWrongPauseErrorID() common.Hash {
	return common.HexToHash("0xe39ea23a46df01716a1b0906f6575e96c72b88e852933ff845a1a5d3be3d03a0")
}

// UnpackWrongPauseError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongPause(uint64 named, uint64 latest)
func (minter *Minter) UnpackWrongPauseError(raw []byte) (*MinterWrongPause, error) {
	out := new(MinterWrongPause)
	if err := minter.abi.UnpackIntoInterface(out, "WrongPause", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterWrongPhase represents a WrongPhase error raised by the Minter contract.
type MinterWrongPhase struct {
	Phase uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongPhase(uint8 phase)
func MinterWrongPhaseErrorID() common.Hash {
	return common.HexToHash("0x96fe8cdd585d6e16539084786ef0330f221a01706accefe0bc861b9b7c7ccd00")
}

// UnpackWrongPhaseError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongPhase(uint8 phase)
func (minter *Minter) UnpackWrongPhaseError(raw []byte) (*MinterWrongPhase, error) {
	out := new(MinterWrongPhase)
	if err := minter.abi.UnpackIntoInterface(out, "WrongPhase", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterZeroCheckpointSize represents a ZeroCheckpointSize error raised by the Minter contract.
type MinterZeroCheckpointSize struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroCheckpointSize()
func MinterZeroCheckpointSizeErrorID() common.Hash {
	return common.HexToHash("0x207268f6adeb9d2e01da696ba5eb48ea1075ef4bdee77834a057230dd712bd54")
}

// UnpackZeroCheckpointSizeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroCheckpointSize()
func (minter *Minter) UnpackZeroCheckpointSizeError(raw []byte) (*MinterZeroCheckpointSize, error) {
	out := new(MinterZeroCheckpointSize)
	if err := minter.abi.UnpackIntoInterface(out, "ZeroCheckpointSize", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// MinterZeroRefillTime represents a ZeroRefillTime error raised by the Minter contract.
type MinterZeroRefillTime struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroRefillTime()
func MinterZeroRefillTimeErrorID() common.Hash {
	return common.HexToHash("0x8d441a47b61dc6097618283aad6717aacd1766b7c05b6ead65b000745687e9c3")
}

// UnpackZeroRefillTimeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroRefillTime()
func (minter *Minter) UnpackZeroRefillTimeError(raw []byte) (*MinterZeroRefillTime, error) {
	out := new(MinterZeroRefillTime)
	if err := minter.abi.UnpackIntoInterface(out, "ZeroRefillTime", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ReferencesMetaData contains all meta data concerning the References contract.
var ReferencesMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[],\"name\":\"endpoint\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"historyOf\",\"outputs\":[{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"uint64\",\"name\":\"lastBatchAt\",\"type\":\"uint64\"},{\"internalType\":\"bytes24\",\"name\":\"authorizations\",\"type\":\"bytes24\"}],\"internalType\":\"structIReferences.History\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"sequence\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32[]\",\"name\":\"refs\",\"type\":\"bytes32[]\"}],\"name\":\"recordBatch\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"sequenceOf\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"setEndpoint\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"},{\"internalType\":\"bytes32\",\"name\":\"digest\",\"type\":\"bytes32\"}],\"name\":\"use\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"name\":\"usePlainly\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"bytes32[]\",\"name\":\"refs\",\"type\":\"bytes32[]\"}],\"name\":\"usedAt\",\"outputs\":[{\"internalType\":\"uint64[]\",\"name\":\"blocks\",\"type\":\"uint64[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"address\",\"name\":\"endpoint\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"size\",\"type\":\"uint256\"},{\"components\":[{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"uint64\",\"name\":\"lastBatchAt\",\"type\":\"uint64\"},{\"internalType\":\"bytes24\",\"name\":\"authorizations\",\"type\":\"bytes24\"}],\"indexed\":false,\"internalType\":\"structIReferences.History\",\"name\":\"previous\",\"type\":\"tuple\"}],\"name\":\"BatchSent\",\"type\":\"event\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"}],\"name\":\"AuthorizationExpired\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"}],\"name\":\"BadAuthorization\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"}],\"name\":\"HistoryChanged\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotEndpoint\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"name\":\"ReferenceUsed\",\"type\":\"error\"}]",
	ID:  "fc6374eedb3e20479c748cdecd6c151c75",
	Bin: "0x60a08060405234603e5760643b15156080525f80546001600160a01b031916331790556109629081610043823960805181818161037f01526107750152f35b5f80fdfe608060405260033611610010575f80fd5b5f3560e01c806301b573b71461062b5780630bb4b6aa1461058a5780632002e18d146103c957806338871b8a1461025c5780635e280f1114610235578063c9d71ed6146101f0578063d4205af1146100ce5763dbbb415514610070575f80fd5b346100ca5760203660031901126100ca576004356001600160a01b038116908190036100ca575f546001600160a01b03811633036100b7576001600160a01b031916175f55005b6339e7e94b60e01b5f523360045260245ffd5b5f80fd5b346100ca5760403660031901126100ca576004356001600160a01b038116908190036100ca576024356001600160401b0381116100ca57610113903690600401610662565b909161011e82610713565b9061012c6040519283610692565b82825261013883610713565b6020830190601f19013682375f5b848110156101a357825f52600160205260405f20908060051b91828801355f526020526001600160401b0360405f205416855182101561018f5760206001938701015201610146565b634e487b7160e01b5f52603260045260245ffd5b8184604051918291602083019060208452518091526040830191905f5b8181106101ce575050500390f35b82516001600160401b03168452859450602093840193909201916001016101c0565b346100ca5760403660031901126100ca576004356001600160a01b03811681036100ca575f546001600160a01b031633036100b7575f610233916024359061072a565b005b346100ca575f3660031901126100ca575f546040516001600160a01b039091168152602090f35b346100ca5760603660031901126100ca576004356001600160a01b038116908181036100ca576044356001600160401b0381116100ca576102a1903690600401610662565b5f54909391906001600160a01b031633036100b757815f5260026020526102cb60405f20936106c7565b602435036103b657604051933385528060208601528354928360408701527f20089cc18a9ad9af64bb306effafbcc25589e3d26a3745cccf42177353e3ea5160a0600187019788546001600160401b03811660608301526001600160401b0319166080820152a260405160208101938452916001600160fb1b0382116100ca578260409161036d9360051b80918484013781010301601f198101835282610692565b51902090556001600160401b036103a37f000000000000000000000000000000000000000000000000000000000000000061082e565b82546001600160401b0319169116179055005b50631b4178cb60e31b5f5260045260245ffd5b346100ca5760803660031901126100ca576004356001600160a01b038116908190036100ca576024356001600160401b0381116100ca5780360360806003198201126100ca575f54606435906001600160a01b031633036100b75760048301356001600160a01b038116949092908584036100ca5761044f60448601356044358661072a565b60248501358042101561057857508514159384610483575b5050505061047157005b634d0141bd60e11b5f5260045260245ffd5b9293509091606481013591602219018212156100ca5701916004830135926001600160401b0384116100ca576024019183360383136100ca576104c78484836108b6565b506004819592951015610564578690159485610551575b505083156104f6575b50505090501582808080610467565b5f93508460209560649260405194630b135d3f60e11b8652600486015260406024860152816044860152838501378281018201859052601f01601f191601915afa630b135d3f60e11b5f5114601f3d111616808380806104e7565b6001600160a01b031614935085876104de565b634e487b7160e01b5f52602160045260245ffd5b633d91b05f60e01b5f5260045260245ffd5b346100ca5760203660031901126100ca576004356001600160a01b038116908190036100ca575f604080516105c0606082610692565b82815282602082015201525f526002602052606060405f206040516105e58382610692565b6001600160401b03600183549384845201549160406020820191838516835201928219168352604051938452511660208301526001600160401b03199051166040820152f35b346100ca5760203660031901126100ca576004356001600160a01b03811681036100ca5761065a6020916106c7565b604051908152f35b9181601f840112156100ca578235916001600160401b0383116100ca576020808501948460051b0101116100ca57565b90601f801991011681019081106001600160401b038211176106b357604052565b634e487b7160e01b5f52604160045260245ffd5b6001600160a01b03165f90815260026020908152604091829020805460019091015483519283019182526001600160401b0319168284015291815261070d606082610692565b51902090565b6001600160401b0381116106b35760051b60200190565b6001600160a01b03165f8181526002602090815260408083206001835281842086855290925290912054929390926001600160401b03166108175782540361080557906001916107997f000000000000000000000000000000000000000000000000000000000000000061082e565b905f528260205260405f20845f526020526001600160401b0360405f2091166001600160401b031982541617905501906001600160401b038254916040519060208201908319851682526040830152604082526107f7606083610692565b821991519020169116179055565b631b4178cb60e31b5f5260045260245ffd5b83826315f7619f60e11b5f5260045260245260445ffd5b156108a95760405163a3b1b31d60e01b815260208160048160645afa801561089e575f90610865575b6001600160401b0391501690565b506020813d602011610896575b8161087f60209383610692565b810103126100ca576001600160401b039051610857565b3d9150610872565b6040513d5f823e3d90fd5b6001600160401b03431690565b90604183036108e0576108d99250602081013591604082359201355f1a906108ea565b9192909190565b50505f9160029190565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411610957579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa1561089e575f516001600160a01b0381161561094d57905f905f90565b505f906001905f90565b5050505f916003919056",
}

// References is an auto generated Go binding around an Ethereum contract.
type References struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *References) GetABI() abi.ABI {
	return c.abi
}

// NewReferences creates a new instance of References.
func NewReferences() *References {
	parsed, err := ReferencesMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &References{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *References) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackEndpoint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5e280f11.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function endpoint() view returns(address)
func (references *References) PackEndpoint() []byte {
	enc, err := references.abi.Pack("endpoint")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackEndpoint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5e280f11.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function endpoint() view returns(address)
func (references *References) TryPackEndpoint() ([]byte, error) {
	return references.abi.Pack("endpoint")
}

// UnpackEndpoint is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5e280f11.
//
// Solidity: function endpoint() view returns(address)
func (references *References) UnpackEndpoint(data []byte) (common.Address, error) {
	out, err := references.abi.Unpack("endpoint", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackHistoryOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0bb4b6aa.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function historyOf(address sender) view returns((bytes32,uint64,bytes24))
func (references *References) PackHistoryOf(sender common.Address) []byte {
	enc, err := references.abi.Pack("historyOf", sender)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackHistoryOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x0bb4b6aa.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function historyOf(address sender) view returns((bytes32,uint64,bytes24))
func (references *References) TryPackHistoryOf(sender common.Address) ([]byte, error) {
	return references.abi.Pack("historyOf", sender)
}

// UnpackHistoryOf is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x0bb4b6aa.
//
// Solidity: function historyOf(address sender) view returns((bytes32,uint64,bytes24))
func (references *References) UnpackHistoryOf(data []byte) (IReferencesHistory, error) {
	out, err := references.abi.Unpack("historyOf", data)
	if err != nil {
		return *new(IReferencesHistory), err
	}
	out0 := *abi.ConvertType(out[0], new(IReferencesHistory)).(*IReferencesHistory)
	return out0, nil
}

// PackRecordBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x38871b8a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function recordBatch(address sender, bytes32 sequence, bytes32[] refs) returns()
func (references *References) PackRecordBatch(sender common.Address, sequence [32]byte, refs [][32]byte) []byte {
	enc, err := references.abi.Pack("recordBatch", sender, sequence, refs)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRecordBatch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x38871b8a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function recordBatch(address sender, bytes32 sequence, bytes32[] refs) returns()
func (references *References) TryPackRecordBatch(sender common.Address, sequence [32]byte, refs [][32]byte) ([]byte, error) {
	return references.abi.Pack("recordBatch", sender, sequence, refs)
}

// PackSequenceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x01b573b7.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function sequenceOf(address sender) view returns(bytes32)
func (references *References) PackSequenceOf(sender common.Address) []byte {
	enc, err := references.abi.Pack("sequenceOf", sender)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSequenceOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x01b573b7.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function sequenceOf(address sender) view returns(bytes32)
func (references *References) TryPackSequenceOf(sender common.Address) ([]byte, error) {
	return references.abi.Pack("sequenceOf", sender)
}

// UnpackSequenceOf is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x01b573b7.
//
// Solidity: function sequenceOf(address sender) view returns(bytes32)
func (references *References) UnpackSequenceOf(data []byte) ([32]byte, error) {
	out, err := references.abi.Unpack("sequenceOf", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackSetEndpoint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdbbb4155.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setEndpoint(address successor) returns()
func (references *References) PackSetEndpoint(successor common.Address) []byte {
	enc, err := references.abi.Pack("setEndpoint", successor)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetEndpoint is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdbbb4155.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setEndpoint(address successor) returns()
func (references *References) TryPackSetEndpoint(successor common.Address) ([]byte, error) {
	return references.abi.Pack("setEndpoint", successor)
}

// PackUse is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x2002e18d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function use(address caller, (address,uint256,bytes32,bytes) authorization, bytes32 ref, bytes32 digest) returns()
func (references *References) PackUse(caller common.Address, authorization Authorization, ref [32]byte, digest [32]byte) []byte {
	enc, err := references.abi.Pack("use", caller, authorization, ref, digest)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUse is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x2002e18d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function use(address caller, (address,uint256,bytes32,bytes) authorization, bytes32 ref, bytes32 digest) returns()
func (references *References) TryPackUse(caller common.Address, authorization Authorization, ref [32]byte, digest [32]byte) ([]byte, error) {
	return references.abi.Pack("use", caller, authorization, ref, digest)
}

// PackUsePlainly is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc9d71ed6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function usePlainly(address owner, bytes32 ref) returns()
func (references *References) PackUsePlainly(owner common.Address, ref [32]byte) []byte {
	enc, err := references.abi.Pack("usePlainly", owner, ref)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUsePlainly is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc9d71ed6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function usePlainly(address owner, bytes32 ref) returns()
func (references *References) TryPackUsePlainly(owner common.Address, ref [32]byte) ([]byte, error) {
	return references.abi.Pack("usePlainly", owner, ref)
}

// PackUsedAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd4205af1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function usedAt(address owner, bytes32[] refs) view returns(uint64[] blocks)
func (references *References) PackUsedAt(owner common.Address, refs [][32]byte) []byte {
	enc, err := references.abi.Pack("usedAt", owner, refs)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackUsedAt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd4205af1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function usedAt(address owner, bytes32[] refs) view returns(uint64[] blocks)
func (references *References) TryPackUsedAt(owner common.Address, refs [][32]byte) ([]byte, error) {
	return references.abi.Pack("usedAt", owner, refs)
}

// UnpackUsedAt is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd4205af1.
//
// Solidity: function usedAt(address owner, bytes32[] refs) view returns(uint64[] blocks)
func (references *References) UnpackUsedAt(data []byte) ([]uint64, error) {
	out, err := references.abi.Unpack("usedAt", data)
	if err != nil {
		return *new([]uint64), err
	}
	out0 := *abi.ConvertType(out[0], new([]uint64)).(*[]uint64)
	return out0, nil
}

// ReferencesBatchSent represents a BatchSent event raised by the References contract.
type ReferencesBatchSent struct {
	Sender   common.Address
	Endpoint common.Address
	Size     *big.Int
	Previous IReferencesHistory
	Raw      *types.Log // Blockchain specific contextual infos
}

const ReferencesBatchSentEventName = "BatchSent"

// ContractEventName returns the user-defined event name.
func (ReferencesBatchSent) ContractEventName() string {
	return ReferencesBatchSentEventName
}

// UnpackBatchSentEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event BatchSent(address indexed sender, address endpoint, uint256 size, (bytes32,uint64,bytes24) previous)
func (references *References) UnpackBatchSentEvent(log *types.Log) (*ReferencesBatchSent, error) {
	event := "BatchSent"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != references.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(ReferencesBatchSent)
	if len(log.Data) > 0 {
		if err := references.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range references.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (references *References) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], references.abi.Errors["AuthorizationExpired"].ID.Bytes()[:4]) {
		return references.UnpackAuthorizationExpiredError(raw[4:])
	}
	if bytes.Equal(raw[:4], references.abi.Errors["BadAuthorization"].ID.Bytes()[:4]) {
		return references.UnpackBadAuthorizationError(raw[4:])
	}
	if bytes.Equal(raw[:4], references.abi.Errors["HistoryChanged"].ID.Bytes()[:4]) {
		return references.UnpackHistoryChangedError(raw[4:])
	}
	if bytes.Equal(raw[:4], references.abi.Errors["NotEndpoint"].ID.Bytes()[:4]) {
		return references.UnpackNotEndpointError(raw[4:])
	}
	if bytes.Equal(raw[:4], references.abi.Errors["ReferenceUsed"].ID.Bytes()[:4]) {
		return references.UnpackReferenceUsedError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// ReferencesAuthorizationExpired represents a AuthorizationExpired error raised by the References contract.
type ReferencesAuthorizationExpired struct {
	ValidBefore *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AuthorizationExpired(uint256 validBefore)
func ReferencesAuthorizationExpiredErrorID() common.Hash {
	return common.HexToHash("0x3d91b05fdcd2d1cf4f2afc5066ced64e8f51b3c6231d2520419fdf3611015311")
}

// UnpackAuthorizationExpiredError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AuthorizationExpired(uint256 validBefore)
func (references *References) UnpackAuthorizationExpiredError(raw []byte) (*ReferencesAuthorizationExpired, error) {
	out := new(ReferencesAuthorizationExpired)
	if err := references.abi.UnpackIntoInterface(out, "AuthorizationExpired", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ReferencesBadAuthorization represents a BadAuthorization error raised by the References contract.
type ReferencesBadAuthorization struct {
	Owner common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadAuthorization(address owner)
func ReferencesBadAuthorizationErrorID() common.Hash {
	return common.HexToHash("0x9a02837a507e23bc84197068d73a8c683b9caa4eea43822deb820abb555a6d63")
}

// UnpackBadAuthorizationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadAuthorization(address owner)
func (references *References) UnpackBadAuthorizationError(raw []byte) (*ReferencesBadAuthorization, error) {
	out := new(ReferencesBadAuthorization)
	if err := references.abi.UnpackIntoInterface(out, "BadAuthorization", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ReferencesHistoryChanged represents a HistoryChanged error raised by the References contract.
type ReferencesHistoryChanged struct {
	Sender common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error HistoryChanged(address sender)
func ReferencesHistoryChangedErrorID() common.Hash {
	return common.HexToHash("0xda0bc6583ae02ee4b38f34ab0723527dfc432f8b7fe630c17c3716e98e2eb491")
}

// UnpackHistoryChangedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error HistoryChanged(address sender)
func (references *References) UnpackHistoryChangedError(raw []byte) (*ReferencesHistoryChanged, error) {
	out := new(ReferencesHistoryChanged)
	if err := references.abi.UnpackIntoInterface(out, "HistoryChanged", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ReferencesNotEndpoint represents a NotEndpoint error raised by the References contract.
type ReferencesNotEndpoint struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotEndpoint(address caller)
func ReferencesNotEndpointErrorID() common.Hash {
	return common.HexToHash("0x39e7e94b38a36a5044e186a9a286792732aec28369b4269c21a27d70a6f7d675")
}

// UnpackNotEndpointError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotEndpoint(address caller)
func (references *References) UnpackNotEndpointError(raw []byte) (*ReferencesNotEndpoint, error) {
	out := new(ReferencesNotEndpoint)
	if err := references.abi.UnpackIntoInterface(out, "NotEndpoint", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// ReferencesReferenceUsed represents a ReferenceUsed error raised by the References contract.
type ReferencesReferenceUsed struct {
	Owner common.Address
	Ref   [32]byte
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ReferenceUsed(address owner, bytes32 ref)
func ReferencesReferenceUsedErrorID() common.Hash {
	return common.HexToHash("0x2beec33ea5e75c4f6e85b20e3c5e37978808bfd9c0398909e3e617f9ffa14074")
}

// UnpackReferenceUsedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ReferenceUsed(address owner, bytes32 ref)
func (references *References) UnpackReferenceUsedError(raw []byte) (*ReferencesReferenceUsed, error) {
	out := new(ReferencesReferenceUsed)
	if err := references.abi.UnpackIntoInterface(out, "ReferenceUsed", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultMetaData contains all meta data concerning the Vault contract.
var VaultMetaData = bind.MetaData{
	ABI: "[{\"inputs\":[{\"components\":[{\"internalType\":\"uint256\",\"name\":\"remoteChainId\",\"type\":\"uint256\"},{\"internalType\":\"address\",\"name\":\"remote\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"remoteToken\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"predecessor\",\"type\":\"address\"},{\"internalType\":\"uint48[3]\",\"name\":\"laneLimits\",\"type\":\"uint48[3]\"},{\"internalType\":\"uint32[3]\",\"name\":\"confirmations\",\"type\":\"uint32[3]\"},{\"internalType\":\"enumFinalityTag\",\"name\":\"finalityTag\",\"type\":\"uint8\"},{\"internalType\":\"uint32\",\"name\":\"checkpointSize\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"oneDeliveryPerBlock\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"caps\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"admin\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"guardian\",\"type\":\"address\"},{\"internalType\":\"address[]\",\"name\":\"monitors\",\"type\":\"address[]\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"uint32\",\"name\":\"timelock\",\"type\":\"uint32\"}],\"internalType\":\"structRoles\",\"name\":\"roles\",\"type\":\"tuple\"}],\"internalType\":\"structConfig\",\"name\":\"config\",\"type\":\"tuple\"},{\"internalType\":\"address\",\"name\":\"dollar\",\"type\":\"address\"},{\"internalType\":\"uint32\",\"name\":\"payoutGas\",\"type\":\"uint32\"}],\"stateMutability\":\"nonpayable\",\"type\":\"constructor\"},{\"inputs\":[],\"name\":\"allowance\",\"outputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"},{\"internalType\":\"uint64[3]\",\"name\":\"dailyRoom\",\"type\":\"uint64[3]\"},{\"internalType\":\"uint64[3]\",\"name\":\"burstRoom\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"left\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"backing\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"}],\"name\":\"checkpointDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"newSuccessor\",\"type\":\"address\"}],\"name\":\"close\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"cursors\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"debtOf\",\"outputs\":[{\"internalType\":\"uint128\",\"name\":\"amount\",\"type\":\"uint128\"},{\"internalType\":\"uint56\",\"name\":\"payments\",\"type\":\"uint56\"},{\"internalType\":\"uint64\",\"name\":\"paidAt\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"debtPayments\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"attestations\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"attestation\",\"type\":\"uint8\"},{\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Run[3]\",\"name\":\"runs\",\"type\":\"tuple[3]\"}],\"name\":\"deliver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"checkpoint\",\"type\":\"tuple[3]\"},{\"internalType\":\"bytes\",\"name\":\"signatures\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Attestation[]\",\"name\":\"attestations\",\"type\":\"tuple[]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"attestation\",\"type\":\"uint8\"},{\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"internalType\":\"structIInbox.Run[3]\",\"name\":\"runs\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint32\",\"name\":\"limit\",\"type\":\"uint32\"}],\"name\":\"deliverPart\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit\",\"name\":\"order\",\"type\":\"tuple\"}],\"name\":\"deposit\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit\",\"name\":\"order\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"}],\"name\":\"depositDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit\",\"name\":\"order\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"owner\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"validBefore\",\"type\":\"uint256\"},{\"internalType\":\"bytes32\",\"name\":\"batches\",\"type\":\"bytes32\"},{\"internalType\":\"bytes\",\"name\":\"signature\",\"type\":\"bytes\"}],\"internalType\":\"structAuthorization\",\"name\":\"authorization\",\"type\":\"tuple\"},{\"internalType\":\"bytes\",\"name\":\"tokenSignature\",\"type\":\"bytes\"}],\"name\":\"depositFor\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"},{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"bytes32\",\"name\":\"ref\",\"type\":\"bytes32\"}],\"internalType\":\"structIVault.Deposit[]\",\"name\":\"orders\",\"type\":\"tuple[]\"},{\"internalType\":\"bytes32\",\"name\":\"sequence\",\"type\":\"bytes32\"}],\"name\":\"depositMany\",\"outputs\":[],\"stateMutability\":\"payable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"epoch\",\"outputs\":[{\"internalType\":\"uint64\",\"name\":\"\",\"type\":\"uint64\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"feeFor\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"governance\",\"outputs\":[{\"internalType\":\"contractIGovernance\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"bytes\",\"name\":\"endorsements\",\"type\":\"bytes\"}],\"name\":\"handOver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"handoverDigest\",\"outputs\":[{\"internalType\":\"bytes32\",\"name\":\"\",\"type\":\"bytes32\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"hourlySpending\",\"outputs\":[{\"internalType\":\"uint256[25]\",\"name\":\"\",\"type\":\"uint256[25]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"lowerCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"outbox\",\"outputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"\",\"type\":\"tuple[3]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"owed\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"pause\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"name\":\"pauseUnlessResumed\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"paused\",\"outputs\":[{\"internalType\":\"bool\",\"name\":\"\",\"type\":\"bool\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"payDebt\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"payoutRules\",\"outputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"gas\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"probe\",\"type\":\"bool\"}],\"internalType\":\"structIVault.PayoutRules\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"phase\",\"outputs\":[{\"internalType\":\"enumIControls.Phase\",\"name\":\"\",\"type\":\"uint8\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"predecessor\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"references\",\"outputs\":[{\"internalType\":\"contractIReferences\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remote\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteChainId\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"remoteToken\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"bytes32[3]\",\"name\":\"found\",\"type\":\"bytes32[3]\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint128[3]\",\"name\":\"values\",\"type\":\"uint128[3]\"},{\"components\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"bits\",\"type\":\"uint256\"}],\"internalType\":\"structIInbox.VoidWord[]\",\"name\":\"voids\",\"type\":\"tuple[]\"},{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"sent\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structPosition[3]\",\"name\":\"consumed\",\"type\":\"tuple[3]\"}],\"internalType\":\"structIInbox.Progress[2]\",\"name\":\"basis\",\"type\":\"tuple[2]\"}],\"internalType\":\"structIInbox.Repair\",\"name\":\"plan\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"internalType\":\"int256\",\"name\":\"amount\",\"type\":\"int256\"}],\"internalType\":\"structIVault.Debt[]\",\"name\":\"forgedDebts\",\"type\":\"tuple[]\"},{\"internalType\":\"uint256\",\"name\":\"neededBacking\",\"type\":\"uint256\"}],\"name\":\"repair\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"pauseId\",\"type\":\"uint64\"}],\"name\":\"resume\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"setCaps\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"size\",\"type\":\"uint32\"}],\"name\":\"setCheckpointSize\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint32[3]\",\"name\":\"newConfirmations\",\"type\":\"uint32[3]\"}],\"name\":\"setConfirmations\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"gas\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"probe\",\"type\":\"bool\"}],\"internalType\":\"structIVault.PayoutRules\",\"name\":\"rules\",\"type\":\"tuple\"}],\"name\":\"setPayoutRules\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"newTerms\",\"type\":\"tuple\"}],\"name\":\"setTerms\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"status\",\"outputs\":[{\"components\":[{\"internalType\":\"address\",\"name\":\"governance\",\"type\":\"address\"},{\"internalType\":\"address\",\"name\":\"references\",\"type\":\"address\"},{\"internalType\":\"enumIControls.Phase\",\"name\":\"phase\",\"type\":\"uint8\"},{\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"},{\"internalType\":\"uint64\",\"name\":\"closings\",\"type\":\"uint64\"},{\"internalType\":\"bool\",\"name\":\"paused\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"pausedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"internalType\":\"structIControls.Pause\",\"name\":\"lastPause\",\"type\":\"tuple\"},{\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"repairedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint8\",\"name\":\"threshold\",\"type\":\"uint8\"},{\"internalType\":\"address[]\",\"name\":\"signers\",\"type\":\"address[]\"},{\"internalType\":\"uint48[3]\",\"name\":\"laneLimits\",\"type\":\"uint48[3]\"},{\"components\":[{\"internalType\":\"uint32[3]\",\"name\":\"current\",\"type\":\"uint32[3]\"},{\"internalType\":\"uint32[3]\",\"name\":\"previous\",\"type\":\"uint32[3]\"},{\"internalType\":\"uint64\",\"name\":\"changedAt\",\"type\":\"uint64\"}],\"internalType\":\"structIOutbox.Confirmations\",\"name\":\"confirmations\",\"type\":\"tuple\"},{\"internalType\":\"enumFinalityTag\",\"name\":\"finalityTag\",\"type\":\"uint8\"},{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"outbox\",\"type\":\"tuple[3]\"},{\"internalType\":\"uint32\",\"name\":\"checkpointSize\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"oneDeliveryPerBlock\",\"type\":\"bool\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"internalType\":\"structTally[3]\",\"name\":\"cursors\",\"type\":\"tuple[3]\"},{\"components\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"},{\"internalType\":\"uint64[3]\",\"name\":\"dailyRoom\",\"type\":\"uint64[3]\"},{\"internalType\":\"uint64[3]\",\"name\":\"burstRoom\",\"type\":\"uint64[3]\"}],\"internalType\":\"structIInbox.Allowance\",\"name\":\"allowance\",\"type\":\"tuple\"}],\"internalType\":\"structIEndpoint.Status\",\"name\":\"\",\"type\":\"tuple\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"sweepFees\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint256[25]\",\"name\":\"hourlySpent\",\"type\":\"uint256[25]\"},{\"internalType\":\"uint256\",\"name\":\"burstSpent\",\"type\":\"uint256\"}],\"name\":\"takeOver\",\"outputs\":[],\"stateMutability\":\"nonpayable\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"token\",\"outputs\":[{\"internalType\":\"address\",\"name\":\"\",\"type\":\"address\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[],\"name\":\"totalOwed\",\"outputs\":[{\"internalType\":\"uint256\",\"name\":\"\",\"type\":\"uint256\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"index\",\"type\":\"uint64\"},{\"internalType\":\"uint256\",\"name\":\"count\",\"type\":\"uint256\"}],\"name\":\"voidWords\",\"outputs\":[{\"internalType\":\"uint256[]\",\"name\":\"words\",\"type\":\"uint256[]\"}],\"stateMutability\":\"view\",\"type\":\"function\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"daily\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"burst\",\"type\":\"uint64\"},{\"internalType\":\"uint32\",\"name\":\"refillSeconds\",\"type\":\"uint32\"}],\"indexed\":false,\"internalType\":\"structCapLimits\",\"name\":\"limits\",\"type\":\"tuple\"}],\"name\":\"CapsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32\",\"name\":\"size\",\"type\":\"uint32\"}],\"name\":\"CheckpointSizeSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"Closed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":false,\"internalType\":\"uint32[3]\",\"name\":\"confirmations\",\"type\":\"uint32[3]\"}],\"name\":\"ConfirmationsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"uint128\",\"name\":\"remaining\",\"type\":\"uint128\"},{\"indexed\":true,\"internalType\":\"uint56\",\"name\":\"payment\",\"type\":\"uint56\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"previousPaidAt\",\"type\":\"uint64\"},{\"indexed\":true,\"internalType\":\"uint256\",\"name\":\"serial\",\"type\":\"uint256\"}],\"name\":\"DebtPaid\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"int256\",\"name\":\"amount\",\"type\":\"int256\"}],\"name\":\"DebtVoided\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally\",\"name\":\"previous\",\"type\":\"tuple\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"uncredited\",\"type\":\"uint256\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"entries\",\"type\":\"bytes\"}],\"name\":\"Delivered\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"successor\",\"type\":\"address\"}],\"name\":\"HandedOver\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"}],\"name\":\"Parked\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"address\",\"name\":\"by\",\"type\":\"address\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"}],\"name\":\"Paused\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint32\",\"name\":\"gas\",\"type\":\"uint32\"},{\"internalType\":\"bool\",\"name\":\"probe\",\"type\":\"bool\"}],\"indexed\":false,\"internalType\":\"structIVault.PayoutRules\",\"name\":\"rules\",\"type\":\"tuple\"}],\"name\":\"PayoutRulesSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":true,\"internalType\":\"address\",\"name\":\"sender\",\"type\":\"address\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally\",\"name\":\"previous\",\"type\":\"tuple\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"records\",\"type\":\"bytes\"}],\"name\":\"Queued\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"epoch\",\"type\":\"uint64\"},{\"components\":[{\"internalType\":\"uint64\",\"name\":\"count\",\"type\":\"uint64\"},{\"internalType\":\"uint128\",\"name\":\"value\",\"type\":\"uint128\"},{\"internalType\":\"uint64\",\"name\":\"blockNumber\",\"type\":\"uint64\"},{\"internalType\":\"bytes32\",\"name\":\"hash\",\"type\":\"bytes32\"}],\"indexed\":false,\"internalType\":\"structTally[3]\",\"name\":\"previous\",\"type\":\"tuple[3]\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"previousRepairAt\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"bytes\",\"name\":\"call\",\"type\":\"bytes\"}],\"name\":\"Repaired\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint64\",\"name\":\"id\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"pausedAt\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"resumedAt\",\"type\":\"uint64\"}],\"indexed\":false,\"internalType\":\"structIControls.Pause\",\"name\":\"previous\",\"type\":\"tuple\"}],\"name\":\"Resumed\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"components\":[{\"internalType\":\"uint48\",\"name\":\"minimum\",\"type\":\"uint48\"},{\"internalType\":\"uint64[3]\",\"name\":\"feesGwei\",\"type\":\"uint64[3]\"},{\"internalType\":\"address\",\"name\":\"feeRecipient\",\"type\":\"address\"}],\"indexed\":false,\"internalType\":\"structTerms\",\"name\":\"terms\",\"type\":\"tuple\"}],\"name\":\"TermsSet\",\"type\":\"event\"},{\"anonymous\":false,\"inputs\":[{\"indexed\":true,\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"indexed\":true,\"internalType\":\"uint64\",\"name\":\"chunk\",\"type\":\"uint64\"},{\"indexed\":false,\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"Voided\",\"type\":\"event\"},{\"inputs\":[],\"name\":\"AlreadyDeliveredInThisBlock\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"amount\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"minimum\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"maximum\",\"type\":\"uint256\"}],\"name\":\"AmountOutOfRange\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadConfirmations\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadFeeRecipient\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadLaneLimits\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"recipient\",\"type\":\"address\"}],\"name\":\"BadRecipient\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BadRoute\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgeNotPaused\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"BridgePaused\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"cap\",\"type\":\"uint256\"}],\"name\":\"CapTooLow\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"CapsSpent\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"changedAt\",\"type\":\"uint64\"}],\"name\":\"ConfirmationsChangedRecently\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"number\",\"type\":\"uint64\"}],\"name\":\"EntryDoesNotFitLane\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FailedCall\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"FalseBasis\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"}],\"name\":\"HashMismatch\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"InsufficientBalance\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"checkpoint\",\"type\":\"uint64\"}],\"name\":\"LaneLeftShort\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"lifetime\",\"type\":\"uint32\"},{\"internalType\":\"uint32\",\"name\":\"minimum\",\"type\":\"uint32\"}],\"name\":\"LifetimeTooShort\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"length\",\"type\":\"uint256\"}],\"name\":\"MalformedEntries\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"lane\",\"type\":\"uint8\"},{\"internalType\":\"uint64\",\"name\":\"cursor\",\"type\":\"uint64\"}],\"name\":\"MissingEntries\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoAttestation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NoTransfers\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"candidate\",\"type\":\"address\"}],\"name\":\"NotASuccessor\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotAdmin\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NotLower\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotMonitor\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"caller\",\"type\":\"address\"}],\"name\":\"NotPredecessor\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"NothingDelivered\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"creditor\",\"type\":\"address\"}],\"name\":\"NothingOwed\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint32\",\"name\":\"minimum\",\"type\":\"uint32\"}],\"name\":\"PayoutGasTooLow\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ReentrancyGuardReentrantCall\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ResumedSince\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint8\",\"name\":\"bits\",\"type\":\"uint8\"},{\"internalType\":\"uint256\",\"name\":\"value\",\"type\":\"uint256\"}],\"name\":\"SafeCastOverflowedUintDowncast\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"address\",\"name\":\"token\",\"type\":\"address\"}],\"name\":\"SafeERC20FailedOperation\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"StalePlan\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"balance\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"needed\",\"type\":\"uint256\"}],\"name\":\"TooLittleBacking\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"TooLittleGas\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"VaultCannotPay\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"received\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"asked\",\"type\":\"uint256\"}],\"name\":\"WrongAmountReceived\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint256\",\"name\":\"paid\",\"type\":\"uint256\"},{\"internalType\":\"uint256\",\"name\":\"due\",\"type\":\"uint256\"}],\"name\":\"WrongFee\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"uint64\",\"name\":\"named\",\"type\":\"uint64\"},{\"internalType\":\"uint64\",\"name\":\"latest\",\"type\":\"uint64\"}],\"name\":\"WrongPause\",\"type\":\"error\"},{\"inputs\":[{\"internalType\":\"enumIControls.Phase\",\"name\":\"phase\",\"type\":\"uint8\"}],\"name\":\"WrongPhase\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroCheckpointSize\",\"type\":\"error\"},{\"inputs\":[],\"name\":\"ZeroRefillTime\",\"type\":\"error\"}]",
	ID:  "152a83ec69a144b8093a173ad8d9e57938",
	Bin: "0x6102608060405234610d3e57619e74803803809161001d8285610e40565b83398101606082820312610d3e5781516001600160401b038111610d3e57820190818103926102c08412610d3e5760405161005a61018082610e40565b8351815261006a60208501610e63565b6020820190815261007d60408601610e63565b956040830196875261009160608701610e63565b906060840191825285609f88011215610d3e576040519660606100b4818a610e40565b60e082019089898311610d3e5760808401905b838210610e2857505060808701998a528860ff84011215610d3e57604051916100f08284610e40565b826101408501918b8311610d3e57905b828210610e1057505060a08801928352519860038a1015610d3e5760c08801998a5261012f6101608501610e8a565b9560e08901968752610180850151948515158603610d3e576101008a01958652606061019f19880112610d3e5760a06040519761016d60608a610e40565b61017a6101a08401610e9b565b89526101896101c08401610e9b565b60208a015261019b6101e08401610e8a565b60408a01526101208c019889526101ff190112610d3e57604051936101c1606086610e40565b6101ce6102008301610e77565b85528361023f83011215610d3e576101e96040519182610e40565b80610280830191858311610d3e576102208401905b838210610df8575050602086015261021590610e63565b60408501526101408a019384526102a0810151906001600160401b038211610d3e570160c081840312610d3e576040519261025160c085610e40565b61025a82610e63565b845261026860208301610e63565b602085015260408201516001600160401b038111610d3e578161028c918401610eaf565b60408501526060820151906001600160401b038211610d3e576102b0918301610eaf565b6060840152608081015160ff81168103610d3e5760808401526102d59060a001610e8a565b60a083015261016089019182526102fa60406102f360208d01610e63565b9b01610e8a565b9b60643b151560c05265ffffffffffff815151169065ffffffffffff604081602084510151169251015116806101205281610100528260e0528215928315610ded575b508215610de2575b5050610dd357516001600160a01b031660a0819052801591908215610d62575051604051906125f6908183016001600160401b03811184821017610cc457839261787e84396020815260018060a01b03825116602082015260018060a01b03602083015116604082015260c063ffffffff60a06103e96103d3604087015185606088015260e0870190610f1e565b6060870151868203601f19016080880152610f1e565b9460ff6080820151168286015201511691015203905ff08015610cb9576001600160a01b03165b60805215610d5c5760015b6004811015610a755761ff006001549160081b169061ff00191617600155865146148015610d4a575b610a895760a0516001600160a01b031680610cd857506040516109a58082016001600160401b03811183821017610cc4578291616ed9833903905ff08015610cb9576001600160a01b03165b6101405261016088905286516101805285516001600160a01b038082166101a0529b519b8c166101c0528951906003821015610a755789916101e05260019c8d8060ff81818181818130161b99161b96161b93161b928160ff60a051161b941717171717610200525165ffffffffffff81511680158015610ca5575b610c7f57506040810180516001600160a01b031615610c705781518c546020938401805180518187015160409283015161ffff909516601087901b67ffffffffffff0000161760809590951b600160801b600160c01b031690831b6fffffffffffffffff0000000000000000166001600160401b03929092169190911717811b6001600160401b031916929092178f558351600280546001600160a01b0319166001600160a01b0392909216919091179055905165ffffffffffff90921682525190925f908e9085015b60038310610c5057505091516001600160a01b03166080840152507fc419d06ea11a7396e691a8c9784cdd61f5bd1bca4d7264ff83bd970d94c371f79160a09150a1805163ffffffff815116158015610c36575b8015610c19575b8015610c03575b610bf4575f81815b8d60038210610bbf57505050600355604051905f8c835b60038310610ba3575050505060607fd643c2f7e6f587a4e95793f53ef5ff9f421a0ef4f68db1d3ef2abf074c592b9491a1515f905f5b8b60038210610b6e575050506004555f5b600360ff821610610b3557505115156102205280516020810160018060401b0381511690600a82048203918211610b215765ffffffffffff6101205116809210610b015750815160056001600160401b0391821690810482169003908111610b21576001600160401b031610610b01576040015163ffffffff1615610af2575160018060401b03815116906013549168010000000000000000600160801b03602083015160401b1691604063ffffffff60801b91015160801b169260018060a01b0319161717176013555163ffffffff8116908115610ae357600c805463ffffffff60401b1916604092831b6bffffffff000000000000000016179055519081527f91c02f5c8e3c8f8c50bece7837a0d19fe180c1713e50b2b46f2f3e621aec581390602090a15f5b600360ff821610610a98575050503b15610a8957516003811015610a7557610a685763ffffffff5f5b166102405261c35063ffffffff6040519261080c604085610e40565b168083526020830193845210610a53577fb9d472e48a79dcb75c7554e7ef7cf0adf6ab8478efdff8d14b9a9e6a305148049163ffffffff604092511690601c548264ff000000008351151560201b169164ffffffffff19161717601c5582519182525115156020820152a1604051615f339081610fa6823960805181818161046201528181611ff101528181612503015281816137b501528181613d1201528181613e4a01526147e5015260a0518181816108c20152818161114801528181612cf701528181613a2401528181613b1b0152615a7d015260c051818181610d5401528181611641015281816121df0152818161239301528181612bc30152818161387101528181614ac001528181614e880152615c2b015260e051818181613db4015281816143a701526159c9015261010051818181613ddf015281816143db01526159f501526101205181818161141f0152818161145801528181613e030152818161418001528181615953015261598501526101405181818161051301528181610e3b01528181611c5a01528181611e910152818161208101526126a90152610160518181816102fa01528181610a7e01528181610f6e015281816140d50152818161459e01528181614f250152818161557c0152615b13015261018051816103b401526101a0518181816107790152615ae001526101c0518181816107340152615aad01526101e051816125c901526102005181615a290152610220518181816127ea015281816147b901528181614c340152614c56015261024051816142cb0152f35b637fed35a360e11b5f5261c35060045260245ffd5b63ffffffff611c206107f0565b634e487b7160e01b5f52602160045260245ffd5b63c4c321d160e01b5f5260045ffd5b82518251610ab5918391309146916001600160a01b031690610f5a565b6003821015610acf5781881b600e0155860160ff166107c7565b634e487b7160e01b5f52603260045260245ffd5b631039347b60e11b5f5260045ffd5b638d441a4760e01b5f5260045ffd5b516309e74dbb60e01b5f9081526001600160401b03909116600452602490fd5b634e487b7160e01b5f52601160045260245ffd5b610180516101a051610b549183916001600160a01b0316903046610f5a565b6003821015610acf57818b1b60070155890160ff1661069e565b909192610b9a60209163ffffffff865116908560021b63ffffffff809160031b9316831b921b19161790565b9301910161068d565b6020809163ffffffff8651168152019301910190918d90610657565b909192610beb60209163ffffffff865116908560021b63ffffffff809160031b9316831b921b19161790565b93019101610640565b63102722ab60e21b5f5260045ffd5b50620186a063ffffffff60408301511611610638565b5063ffffffff60408201511663ffffffff60208301511611610631565b5063ffffffff60208201511663ffffffff8251161161062a565b83516001600160401b0316815260209384019391909201918f91016105d6565b6396fbf84360e01b5f5260045ffd5b8b65ffffffffffff61012051169163a8cc372f60e01b5f5260045260245260445260645ffd5b5065ffffffffffff6101205116811161050c565b6040513d5f823e3d90fd5b634e487b7160e01b5f52604160045260245ffd5b602060049160405192838092636d8a3fd960e01b82525afa908115610cb9575f91610d04575b50610490565b90506020813d602011610d42575b81610d1f60209383610e40565b81010312610d3e57516001600160a01b0381168103610d3e575f610cfe565b5f80fd5b3d9150610d12565b5085516001600160a01b031615610444565b5f61041b565b604051635aa6e67560e01b81529150602090829060049082905afa908115610cb9575f91610d91575b50610410565b90506020813d602011610dcb575b81610dac60209383610e40565b81010312610d3e57516001600160a01b0381168103610d3e575f610d8b565b3d9150610d9f565b63265d356160e01b5f5260045ffd5b111590505f80610345565b82111592505f61033d565b60208091610e0584610e9b565b8152019101906101fe565b60208091610e1d84610e8a565b815201910190610100565b60208091610e3584610e77565b8152019101906100c7565b601f909101601f19168101906001600160401b03821190821017610cc457604052565b51906001600160a01b0382168203610d3e57565b519065ffffffffffff82168203610d3e57565b519063ffffffff82168203610d3e57565b51906001600160401b0382168203610d3e57565b9080601f83011215610d3e578151916001600160401b038311610cc4578260051b9060405193610ee26020840186610e40565b8452602080850192820101928311610d3e57602001905b828210610f065750505090565b60208091610f1384610e63565b815201910190610ef9565b90602080835192838152019201905f5b818110610f3b5750505090565b82516001600160a01b0316845260209384019390920191600101610f2e565b93909260ff92604051946020860196875260018060a01b03166040860152606085015260018060a01b031660808401521660a082015260a08152610f9f60c082610e40565b5190209056fe60e060405260033611610010575f80fd5b5f5f3560e01c80626760e114612cda578063022c8cab14612cb257806307ab54c114612c255780631cdefecf14612b0d578063200d2ed2146123d057806321b0344f14612142578063223b4b0f1461212857806324b3d2a0146121035780633db078aa146120495780633e7fa1e0146120205780635aa6e67514611fdb5780635c975abb14611fb857806363caf4e614611f9057806364e2ddf814611ec05780636d8a3fd914611e7b5780636e40a5ac14611e2b5780637684e95a14611d2c5780637b42923614611a195780637d27e91d146114c45780638456cb59146114ab5780638ba155d914611292578063900cf0cf1461126b57806393dea9a1146111de578063ad6f49a3146111a0578063b1c9fe6e14611177578063b719d03214611132578063bd12436514610dc8578063bf7b69ee14610c24578063c05c1bf714610bc4578063c49bb32814610b30578063c74073a114610963578063c9503fe214610866578063ce11e6ab14610830578063d113b95c14610808578063d283e75f146107a8578063d598215b14610763578063d6c0b2c41461071e578063de242ff4146106f3578063df18e047146106ae578063df6acdf9146103f5578063e7fa9f7d146103d7578063e95181961461039c578063f1ff614014610346578063f9a184ca14610329578063fc0c546a146102e45763fd9ee27914610212575f80fd5b346102e15760603660031901126102e15761022b613cfd565b6004356001600160401b038116908181036102df5750601354906001600160401b038216109081156102b3575b8115610289575b5061027a576102776102723660046136a7565b61415b565b80f35b6377d6fff360e11b8152600490fd5b905060443563ffffffff8116918282036102af5763ffffffff915060801c16115f61025f565b8380fd5b90506024356001600160401b038116908181036102af57506001600160401b038260401c161090610258565b825b80fd5b50346102e157806003193601126102e1576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102e157806003193601126102e15760208054604051908152f35b50346102e157366003190160a08112610398576080136102e157608435906001600160401b0382116102e157608060031983360301126102e1576020610390836004016004613c18565b604051908152f35b5080fd5b50346102e157806003193601126102e15760206040517f00000000000000000000000000000000000000000000000000000000000000008152f35b50346102e157806003193601126102e1576020601d54604051908152f35b50346102e15760203660031901126102e1576004356001600160401b03811161039857610426903690600401613075565b9190610430613cfd565b61043861442d565b610440613fe4565b60ff60015460081c1692600484101561069a57600284036106695791925082917f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316906104936133ef565b91803b15610665576104be938593604051958694859384936312c572c160e11b855260048501613c01565b03915afa801561060e57610650575b50506104db600360016130d4565b60195460405182916001600160a01b0316807fffc42780ecc1fe6c8d7e15b9e61301570831060dbf785b6e0e9667a4a0682f628480a27f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b1561061957602483858193819563dbbb415560e01b845260048401525af1801561060e5761063b575b50506019546001600160a01b031661057c614f0a565b9081825b61061e578380610590601361502e565b6019549091506001600160a01b03166105a7613128565b813b15610619576103446105d3918580946040519687958694626760e160e01b86526004860190612e8d565b6103248401525af1801561060e576105f9575b505f516020615f135f395f51905f525d80f35b81610603916130f3565b6102e15780826105e6565b6040513d84823e3d90fd5b505050fd5b8083806106319310911802831882614572565b8092039182610580565b81610645916130f3565b6102e157805f610566565b8161065a916130f3565b6102e157805f6104cd565b8480fd5b50506396fe8cdd60e01b8152600482101561068657602491600452fd5b634e487b7160e01b5f52602160045260245ffd5b634e487b7160e01b83526021600452602483fd5b50346102e15760203660031901126102e157600435906001600160a01b03821682036102e15760206106df836139d6565b50506040516001600160801b039091168152f35b50346102e157806003193601126102e15761012061070f613b49565b61071c6040518092613032565bf35b50346102e157806003193601126102e1576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102e157806003193601126102e1576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102e15760203660031901126102e157600435906001600160a01b03821682036102e157606066ffffffffffffff6001600160401b036107e9856139d6565b9193906040519460018060801b03168552166020840152166040820152f35b50346102e157806003193601126102e1576002546102779047906001600160a01b0316614f8f565b50346102e157806003193601126102e15761084b60036131f8565b506101806108596006613669565b61071c6040518092612fd2565b50346102e157806003193601126102e15761087f614f0a565b601d54810390811115029060ff60015460081c16600481101561094f57156108ad575b602082604051908152f35b6040516364a81ff160e11b81526020816004817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa918215610943579161090c575b5061090690602092613354565b906108a2565b90506020813d60201161093b575b81610927602093836130f3565b81010312610937575160206108f9565b5f80fd5b3d915061091a565b604051903d90823e3d90fd5b634e487b7160e01b82526021600452602482fd5b50346102e15760203660031901126102e1576004356001600160a01b0381169081900361039857610992613e40565b604051635b8ce81960e11b8152602081600481855afa908115610aeb578391610af6575b506001600160a01b03163014801590610a56575b610a44576109da600260016130d4565b60195481600160a01b600160e01b03610a0a6001600160a01b03198416831760a01c6001600160401b0316613783565b60a01b169163ffffffff60e01b1617176019557f13607bf9d2dd20e1f3a7daf47ab12856f8aad65e6ae7e2c75ace3d0c424a40e88280a280f35b6314c2cbd560e01b8252600452602490fd5b50604051637e062a3560e11b8152602081600481855afa908115610aeb578391610ab1575b507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03908116911614156109ca565b90506020813d602011610ae3575b81610acc602093836130f3565b810103126102df57610add906132b9565b5f610a7b565b3d9150610abf565b6040513d85823e3d90fd5b90506020813d602011610b28575b81610b11602093836130f3565b810103126102df57610b22906132b9565b5f6109b6565b3d9150610b04565b50346102e15760603660031901126102e1576004356001600160401b03811161039857610b61903690600401612eb4565b602435916001600160401b0383116102af573660648401116102af576044359163ffffffff8316830361066557610bab93610b9a61442d565b610ba2613fe4565b600401916147b3565b805f516020615f135f395f51905f525d61027781614364565b50346102e157806003193601126102e1576020604051610be56040826130f3565b8281520152610c20604051610bfb6040826130f3565b60ff601c5463ffffffff8116835260201c1615156020820152604051918291826130b6565b0390f35b50346102e15760203660031901126102e1576004356001600160a01b038116919082810361039857610c5461442d565b610c5c613fe4565b610c6581614471565b90815460801c8015610db457610c84610c7d826143a5565b601361450e565b908180821091180218908180821091180290818114610da557610cbf91610cac911883614572565b8092610cba8280601361462d565b6146e6565b81549066ffffffffffffff8260081c169466ffffffffffffff8614610d91577f316dd4d2a99584441c1f5eb7e10aeab4637786f3922444802fbc22b0edf81993606066ffffffffffffff6001610d7e989901610d1b81896139a6565b6001600160401b03885460401c16610d346020546139c8565b978860205560405197885260801c602088015260408701521693a4610d787f000000000000000000000000000000000000000000000000000000000000000061511f565b9061375a565b805f516020615f135f395f51905f525d80f35b634e487b7160e01b85526011600452602485fd5b631eb313fb60e31b8552600485fd5b633a8d87ed60e11b84526004859052602484fd5b50366003190160c08112610398576080136102e1576084356001600160401b03811161039857806004019080360360806003198201126102af5760a4356001600160401b03811161066557610e21903690600401613075565b929091610e2c613fe4565b85610e38866004613c18565b927f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b156102df57604051632002e18d60e01b815233600482015260806024820152916001600160a01b03610e968a6130a2565b1660848401526024810135948560a4850152604482013560c4850152606482013590602219018112156106655701602460048201359101916001600160401b03821161066557813603831361066557838581610f0182968296608060e4850152610104840191613986565b60643560448301528a606483015203925af1801561060e57611119575b5050610f336004610f2e87613736565b614019565b83610f515750505050610f48610d7e91613736565b602435906140a3565b9091929493610f5f90613736565b9160243592610f6c614f0a565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03169790959060418103611095578060201161106f5781359392919088611090575b8060401161108c576020820135949392919089611087575b604010156110735789899a999798993b1561106f5787958995604088946101249782519b8c9a8b996377aadf6360e11b8b5260018060a01b031660048b01523060248b015260448a01528760648a0152608489015260a4880152013560f81c60c486015260e48501526101048401525af1801561060e5761105a575b5050611055916151e6565b610d7e565b81611064916130f3565b6102df57825f61104a565b8780fd5b634e487b7160e01b89526032600452602489fd5b610fce565b8880fd5b610fb6565b9388918899989697989493943b156111155786946110fc8692604051988997889687956388b7ab6360e01b875260018060a01b031660048701523060248701528d6044870152866064870152608486015260a485015260e060c485015260e4840191613986565b03925af1801561060e5761105a575050611055916151e6565b8680fd5b81611123916130f3565b61112e57855f610f1e565b8580fd5b50346102e157806003193601126102e1576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102e157806003193601126102e157602060ff60015460081c1661071c6040518092612ef8565b50346102e15760203660031901126102e1576020633b9aca006001600160401b036111d46111cf6004356143a5565b614411565b1602604051908152f35b50346102e15760203660031901126102e15760043563ffffffff8116908181036102df5761120a613e40565b811561125c57600c805463ffffffff60401b1916604092831b63ffffffff60401b16179055519081527f91c02f5c8e3c8f8c50bece7837a0d19fe180c1713e50b2b46f2f3e621aec581390602090a180f35b631039347b60e11b8352600483fd5b50346102e157806003193601126102e15760206001600160401b03600c5416604051908152f35b50346102e15760a03660031901126102e1576112ac613e40565b6040516112ba6060826130f3565b60043565ffffffffffff811681036102df5781523660431215610398576040516112e56060826130f3565b80366084116102af576024905b6084821061147f57505060208201908152608435906001600160a01b03821682036102af576040830191825265ffffffffffff8351168015801561144e575b61140b575081516001600160a01b0316156113fc579160a0917fc419d06ea11a7396e691a8c9784cdd61f5bd1bca4d7264ff83bd970d94c371f79382519061ffff67ffffffffffff0000600154926001600160401b0381515116906001600160401b0319916001600160401b0360401b60208351015160401b16179060406001600160401b0360801b9151015160801b161760401b169360101b1691161717600155600180841b03905116600180841b031960025416176002556113f86040518092612f62565ba180f35b6396fbf84360e01b8452600484fd5b63a8cc372f60e01b855260045260016024527f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff16604452606484fd5b5065ffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168111611331565b6020809161148c84612ee4565b8152019101906112f2565b634e487b7160e01b5f52604160045260245ffd5b50346102e157806003193601126102e1576102776137a0565b50346102e15760603660031901126102e1576004356001600160401b038111610398578060040161050060031983360301126102df57602435906001600160401b0382116102af57366023830112156102af578160040135916001600160401b038311610665576024810190602436918560061b01011161066557611547613e40565b61036484019361155760036131f8565b5061156a611565600d613669565b615365565b601a548103611a10575b5060ff6001541615611a015761158983613cba565b6001600160401b03600c549181831691829116036119f3576115b56001600160401b0391979697613783565b16806001600160401b031983161780600c556040519081600d908b905b600382106119d05750505082916001600160401b037f3d1f5ad2e09154710a3f4e1dd6c15cc469444acbba64191c6edc06e170348d4c9260601c166101808201526101c06101a08201528061162d6101c082018d3690613986565b0390a267ffffffffffffffff60601b6116657f000000000000000000000000000000000000000000000000000000000000000061511f565b60601b16600163ffffffff60401b01600160a01b0319929092161717600c556101448101936084820193602483019290885b60ff8116600381101561177a576116ae81876134d6565b35916003811015611766578060011b92600e84015403611758576116da6116d5838b6134a6565b613cba565b916116e5818c6134d6565b35928d60018060801b0385168095036102e15760ff956001958d602061171d611751976001600160401b03600c5460601c16936134a6565b0135916001600160401b03604051966117376080896130f3565b168652602086015260408501526060840152600d01615459565b0116611697565b6203d6fb60ea1b8c5260048cfd5b634e487b7160e01b8c52603260045260248cfd5b5050889350878593929385936101a48601945b61179786866154cc565b90508110156118255760406117b6826117b089896154cc565b90615501565b01356117ce6117c9836117b08a8a6154cc565b614751565b6003811015611811579082916001600160401b036117fd60206117f76001976117b08e8e6154cc565b01613cba565b168b5260160160205260408a20550161178d565b634e487b7160e01b8a52603260045260248afd5b508693508561183460036131f8565b50611842611565600d613669565b601a55604051602081019061186d8161185f610444860185614331565b03601f1981018352826130f3565b519020601b54036119b2576040516118918161185f6101c460208301950185614331565b51902061189e60036131f8565b506118ac6115656006613669565b036119c157835b60038110611997575050825b8281106118d25783610277604435614364565b806118e86118e3600193868661374a565b613736565b7fe933e12dc2549b46aa48a396a6b952edea5c27545b88cd914943eb455bd3ff9660208061191785898961374a565b0135928360ff1d808501188985125f146119695761195490878060a01b0383168b52601f845260408b2061194c828254613cf0565b905582615511565b604051938452858060a01b031692a2016118bf565b61197381836146e6565b868060a01b0382168a52601f835261199060408b20918254613354565b9055611954565b60206119a382846134a6565b0135156119b2576001016118b3565b63091e7a8560e21b8552600485fd5b63091e7a8560e21b8452600484fd5b60026080826119e49d9e9d600194876153db565b019301910190919a999a6115d2565b6203d6fb60ea1b8852600488fd5b633998b4d160e11b8652600486fd5b601b555f611574565b5060403660031901126102e1576004356001600160401b0381116103985736602382011215610398578060040135906001600160401b0382116102df573660248360071b830101116102df57611a6d613fe4565b604051611a7c610100826130f3565b83815260208101908482526040810191858352606082019260608452608083019387855260a08401938885528860c082015260e0810196898852611abe615236565b8815611d1d576040518a815261186081016040528352611add89613704565b978a5b8a811015611c4257600781901b83019060248201608483013580611b04848f6136f0565b52611b1c6044611b1384613736565b950135926142ab565b938a5183108015611c38575b8015611c2f575b611b62575b906001948383611b46611b4f9561525b565b33888d5161528b565b5f198b5101908a51018a528a5201611ae0565b90611b6c83615919565b611b75886152d9565b611b7e836143a5565b946003861015611c19576006600187901b01546001600160401b0316926040908f6001988f918f906001600160401b038a9681611b4f9b16066040031690528d60ff8316905265ffffffffffff8b5460101c169065ffffffffffff611bed8d611be6866159ac565b0194613da9565b16905281808211911802189052929350509450611b34565b634e487b7160e01b5f52601260045260245ffd5b5050634e487b7160e01b8f52603260045260248ffd5b508c5115611b2f565b5089518311611b28565b8b888b611c5885611c52896152d9565b51615345565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b156102af5790839160405191631c438dc560e11b8352606483013360048501526024356024850152606060448501528151809152602060848501920190855b818110611d04575050508391838381809403925af1801561060e57611cef575b50610d7e8251336140a3565b81611cf9916130f3565b610398578183611ce3565b8251845288965060209384019390920191600101611cc3565b63ade576c560e01b8a5260048afd5b50346102e15760603660031901126102e15760043560ff8116810361039857602435906001600160401b0382168092036102df57604435611d6c816132a2565b91611d7a60405193846130f3565b818352611d86826132a2565b602084019490601f1901368637601682019160031115865b848110611de957878688604051928392602084019060208552518091526040840192915b818110611dd0575050500390f35b8251845285945060209384019390920191600101611dc2565b81611e175780611dfb60019285613354565b8952846020526040892054611e1082896136f0565b5201611d9e565b634e487b7160e01b88526032600452602488fd5b50346102e15760203660031901126102e1576004356001600160401b038116809103610398576001600160401b03825460801c1611611e6c576102776137a0565b63d974b5eb60e01b8152600490fd5b50346102e157806003193601126102e1576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102e15760403660031901126102e157611eda613e40565b604051611ee86040826130f3565b60043563ffffffff8116908181036102af5782526024359081151582036102af5761c350906020840192835210611f785781611f729163ffffffff7fb9d472e48a79dcb75c7554e7ef7cf0adf6ab8478efdff8d14b9a9e6a30514804945116601c549160ff60201b9051151560201b169164ffffffffff19161717601c55604051918291826130b6565b0390a180f35b60016212ca5d60e11b0319835261c350600452602483fd5b50346102e15760603660031901126102e157611faa613e40565b6102776102723660046136a7565b50346102e157806003193601126102e157602060ff600154166040519015158152f35b50346102e157806003193601126102e1576040517f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03168152602090f35b50346102e157806003193601126102e15761203b60036131f8565b50610180610859600d613669565b5060803660031901126109375761205e613fe4565b6064358061207f575b50612073600433614019565b610d7e602435336140a3565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316803b15610937576040516364eb8f6b60e11b8152915f9183918290849082906120d690336004840161360c565b03925af180156120f85715612067576120f191505f906130f3565b5f5f612067565b6040513d5f823e3d90fd5b346109375760c0366003190112610937573660c41161093757602061039060046134e7565b34610937575f3660031901126109375760206103906133ef565b34610937576060366003190112610937573660641161093757612163613e40565b6001600160401b036005541663ffffffff61218a612183600160036132fc565b6004613324565b90549060031b1c1663ffffffff6121ad6121a6600160036132fc565b6003613324565b90549060031b1c1690821515918261237f575b505061236d576121d2600360046133ca565b6001600160401b036122037f000000000000000000000000000000000000000000000000000000000000000061511f565b166001600160401b031960055416176005556001600160401b03600311611497576040516122326060826130f3565b6004815b60648210612355578263ffffffff81511615801561233b575b801561231e575b8015612308575b6122f95761226c600380613361565b5f81815b600381106122cf575050600355604051905f825b600382106122b3577fd643c2f7e6f587a4e95793f53ef5ff9f421a0ef4f68db1d3ef2abf074c592b94606085a1005b60208060019263ffffffff865116815201930191019091612284565b9091602060019163ffffffff8551169063ffffffff8560051b92831b921b19161793019101612270565b63102722ab60e21b5f5260045ffd5b50620186a063ffffffff6040830151161161225d565b5063ffffffff60408201511663ffffffff60208301511611612256565b5063ffffffff60208201511663ffffffff8251161161224f565b6020809161236284613064565b815201910190612236565b63115fd03960e31b5f5260045260245ffd5b6001600160401b039192506123c6906123b77f000000000000000000000000000000000000000000000000000000000000000061511f565b93818082119118021884613354565b91161082806121c0565b34610937575f366003190112610937576040516123ef610280826130f3565b5f81525f60208201525f60408201525f60608201525f60808201525f60a08201526124186131a5565b60c08201525f60e082018190526101008201819052610120820152606061014082015260405160609061244b82826130f3565b81368237610160830152604051906124646060836130f3565b60405161247182826130f3565b8136823782526040519061248581836130f3565b36823760208201525f60408201526101808201525f6101a08201526124a86131c5565b6101c08201526124b860036131f8565b6101e08201525f6102008201525f6102208201526124d660036131f8565b6102408201526102606124e7613257565b910152600154601954600c54604051630859bc9d60e31b8152927f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316929091600883901c60ff1691602086600481885afa9586156120f8575f96612acf575b506040516323784bad60e11b8152955f87600481895afa80156120f8575f90612a35575b6102809750604051906125866060836130f3565b65ffffffffffff6125965f613da9565b16825265ffffffffffff6125aa6001613da9565b16602083015265ffffffffffff6125c16002613da9565b1660408301527f0000000000000000000000000000000000000000000000000000000000000000956125f16131c5565b50604051936126016060866130f3565b6001600160401b0360015460401c1685526001600160401b0360015460801c16602086015260015460c01c604086015260018060a01b03600254166040519561264b6060886130f3565b65ffffffffffff8b60101c1687526020870152604086015261266d60036131f8565b506126786006613669565b9561268360036131f8565b5061268e600d613669565b99612697613b49565b9b6126a56040519e8f6130f3565b8d527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031660208e01526004841015610686578c60806001600160401b0360ff96948795604085015260018060a01b038116606085015260a01c1691015216151560a08c01526040516127206060826130f3565b6001600160401b035f548181168352818160401c16602084015260801c16604082015260c08c01526001600160401b03871660e08c01526001600160401b038760601c166101008c0152166101208a015261014089015261016088015260405161278b6060826130f3565b61279560036132cd565b81526127a160046132cd565b60208201526001600160401b0360055416604082015261018088015260038410156106865763ffffffff936101a08801526101c08701526101e086015260401c166102008401527f00000000000000000000000000000000000000000000000000000000000000001515610220840152610240830152610260820152604051906020825260018060a01b03815116602083015260018060a01b03602082015116604083015261285860408201516060840190612ef8565b60018060a01b0360608201511660808301526001600160401b0360808201511660a083015260a0810151151560c08301526001600160401b03604060c08301518281511660e0860152826020820151166101008601520151166101208301526001600160401b0360e0820151166101408301526001600160401b036101008201511661016083015260ff610120820151166101808301526101408101516108006101a0840152805180610820850152602061084085019201905f5b818110612a16575050506101608201515f6101c085015b600382106129f8575050506001600160401b03604061018084015161295461022087018251612f05565b6129676020820151610280880190612f05565b0151166102e08401526101a082015191600383101561068657610260610c209185946103008601526129a36101c0820151610320870190612f62565b6129b76101e08201516103c0870190612fd2565b63ffffffff6102008201511661054086015261022081015115156105608601526129eb610240820151610580870190612fd2565b0151610700840190613032565b60208060019265ffffffffffff86511681520193019101909161292a565b82516001600160a01b0316845260209384019390920191600101612913565b503d805f893e612a4581896130f3565b870196602081890312610937578051906001600160401b038211610937570187601f8201121561093757805197612a7b896132a2565b91612a8960405193846130f3565b89835260208084019a60051b82010191821161093757602001985b818a10612ab75750506102809750612572565b60208091612ac48c6132b9565b815201990198612aa4565b9095506020813d602011612b05575b81612aeb602093836130f3565b81010312610937575160ff8116810361093757948661254e565b3d9150612ade565b34610937576020366003190112610937576004356001600160401b03811680910361093757612b3a613cfd565b60015460ff811615612c16575f54916001600160401b03831690818103612c01575060607ffe017d06e5dcd2d69418d9361071405ed664c6899e9c48f147301e2419bb64dc916040519081526001600160401b038560401c1660208201526001600160401b038560801c166040820152a160ff191660015567ffffffffffffffff60801b612be77f000000000000000000000000000000000000000000000000000000000000000061511f565b60801b1667ffffffffffffffff60801b1991909116175f55005b6371cf511d60e11b5f5260045260245260445ffd5b633998b4d160e11b5f5260045ffd5b34610937576040366003190112610937576004356001600160401b03811161093757612c55903690600401612eb4565b90602435906001600160401b0382116109375736606483011161093757612c9792612c7e61442d565b612c86613fe4565b63ffffffff361692600401916147b3565b5f5f516020615f135f395f51905f525d612cb05f614364565b005b34610937575f36600319011261093757610320612ccd613128565b61071c6040518092612e8d565b3461093757610340366003190112610937573661032411610937577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031633819003612e7a57612d326001806130d4565b612d41610324355f601361462d565b600490610e1042045f5b6019811080612e70575b15612e14576019811015612e01578060051b8401612d738284613cf0565b5f526015602052803560405f20556019821015612dee57612d949035614ffd565b6001600160401b0380601454169116016001600160401b038111612ddb57906001600160401b03612dd692166001600160401b031960145416176014556139c8565b612d4b565b601185634e487b7160e01b5f525260245ffd5b603285634e487b7160e01b5f525260245ffd5b603284634e487b7160e01b5f525260245ffd5b60405163e7fa9f7d60e01b8152602081600481875afa9081156120f8575f91612e3e575b50601d55005b90506020813d602011612e68575b81612e59602093836130f3565b81010312610937575181612e38565b3d9150612e4c565b5081811115612d55565b63ff0418ed60e01b5f523360045260245ffd5b905f905b60198210612e9e57505050565b6020806001928551815201930191019091612e91565b9181601f84011215610937578235916001600160401b038311610937576020808501948460051b01011161093757565b35906001600160401b038216820361093757565b9060048210156106865752565b905f905b60038210612f1657505050565b60208060019263ffffffff865116815201930191019091612f09565b905f905b60038210612f4357505050565b6020806001926001600160401b03865116815201930191019091612f36565b60809065ffffffffffff8151168352612f8360208201516020850190612f32565b604001516001600160a01b0316910152565b606080916001600160401b03815116845260018060801b0360208201511660208501526001600160401b0360408201511660408501520151910152565b905f905b60038210612fe357505050565b6020608082612ff56001948751612f95565b01930191019091612fd6565b63ffffffff604080926001600160401b0381511685526001600160401b036020820151166020860152015116910152565b9060c0604061306293613046848251613001565b61305860208201516060860190612f32565b0151910190612f32565b565b359063ffffffff8216820361093757565b9181601f84011215610937578235916001600160401b038311610937576020838186019501011161093757565b35906001600160a01b038216820361093757565b919091602080604083019463ffffffff815116845201511515910152565b9060048110156106865761ff0082549160081b169061ff001916179055565b90601f801991011681019081106001600160401b0382111761149757604052565b6001600160401b0381116114975760051b90565b604051610320919061313a83826130f3565b82903690376040519161314d81846130f3565b368337610e104204915f5b601981108061319b575b1561319657806131756131919286613cf0565b5f52601560205260405f205461318b8285613cdf565b526139c8565b613158565b509150565b5083811115613162565b604051906131b46060836130f3565b5f6040838281528260208201520152565b604051906131d46060836130f3565b5f82526040516060836131e782846130f3565b5f9260409236823760208201520152565b9061320282613114565b61320f60405191826130f3565b6132198193613114565b905f5b82811061322857505050565b6020906040516132396080826130f3565b5f81525f838201525f60408201525f6060820152818401520161321c565b604051906132666060836130f3565b8161326f6131a5565b815260405160609061328182826130f3565b8136823760208301526040519161329882846130f3565b6040913684370152565b6001600160401b0381116114975760051b60200190565b51906001600160a01b038216820361093757565b9063ffffffff60405192548181168452818160201c16602085015260401c1660408301526130626060836130f3565b9060ff8091169116039060ff821161331057565b634e487b7160e01b5f52601160045260245ffd5b919091600383101561334057601c908360031c019260021b1690565b634e487b7160e01b5f52603260045260245ffd5b9190820180921161331057565b600160401b82116114975760038210613378575050565b601c6007830160031c8092019260021b16806133af575b50600103905f5b8281106133a257505050565b5f82820155600101613396565b5f198301908154905f199060200360031b1c1690555f61338f565b908082146133eb576133dd600383613361565b546001600160601b03169055565b5050565b6134a36001600160401b03600c541660195461340b60036131f8565b5061341e6134196006613669565b613ee8565b61342860036131f8565b50613436613419600d613669565b91604051937f4248789549f093fce5fce4a6340536c095f63beac6bf47b4c8b5db134822e8b6602086015260408501526001600160401b038160a01c16606085015260018060a01b0316608084015260a083015260c082015260c0815261349e60e0826130f3565b613f2a565b90565b9060038110156133405760061b0190565b602080916001600160401b036134cc82612ee4565b1684520135910152565b9060038110156133405760051b0190565b6040519160606134f781856130f3565b3684375f5b60ff811660038110156135755760ff918161356d61351c600194886134a6565b60405161355460208201927f29ef5e528625ab0d26b2101381f98e11315d96e5cc7e612357aa96122410c2af845260408301906134b7565b606081526135636080826130f3565b51902091886134d6565b5201166134fc565b505090506001600160401b03600c54166040516020810190815f905b600382106135f65750506134a3939450606081526135b06080826130f3565b519020604051917ffe601a49cf4e6855277bba7c7ef1aeae810c27a84674e3ee44c3be2418cdf5986020840152604083015260608201526060815261349e6080826130f3565b6020806001928951815201970191019095613591565b6001600160a01b039091168152602081019190915260400190565b906040516136366080826130f3565b60606001829480546001600160401b0381168552828060801b038160401c16602086015260c01c60408501520154910152565b90604051916136796060846130f3565b5f835b6003821061368957505050565b6002602060019261369986613627565b81520193019101909161367c565b9190826060910312610937576040516136c16060826130f3565b60406136eb8183956136d281612ee4565b85526136e060208201612ee4565b602086015201613064565b910152565b80518210156133405760209160051b010190565b9061370e826132a2565b61371b60405191826130f3565b828152809261372c601f19916132a2565b0190602036910137565b356001600160a01b03811681036109375790565b91908110156133405760061b0190565b8054600160401b600160801b03191660409290921b600160401b600160801b0316919091179055565b6001600160401b03166001600160401b0381146133105760010190565b60405163562aa20160e01b81523360048201527f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031690602081602481855afa9081156120f8575f9161394b575b501590816138d5575b506138c2576001805460ff81161561386c575b60ff1916176001555f546001600160401b0361382e818316613783565b1680916001600160401b031916175f556040519081527f8a28e5c0320c98a7369c776140335d42630ce2d10b257d233aba6dd8313f414160203392a2565b6138957f000000000000000000000000000000000000000000000000000000000000000061511f565b5f8054600160401b600160801b03191660409290921b600160401b600160801b0316919091179055613811565b6301166e8760e11b5f523360045260245ffd5b6040516303e1469160e61b81529150602090829060049082905afa9081156120f8575f91613911575b506001600160a01b03163314155f6137fe565b90506020813d602011613943575b8161392c602093836130f3565b810103126109375761393d906132b9565b5f6138fe565b3d915061391f565b90506020813d60201161397e575b81613966602093836130f3565b8101031261093757518015158103610937575f6137f5565b3d9150613959565b908060209392818452848401375f828201840152601f01601f1916010190565b9067ffffffffffffff0082549160081b169067ffffffffffffff001916179055565b5f1981146133105760010190565b6001600160a01b03165f818152601e602052604090205490919060ff81168015613b18575b8015613aff575b613ada575060405163d283e75f60e01b815260048101929092526060826024817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa9081156120f8575f5f935f93613a65575b50929190565b92505091506060813d606011613ad2575b81613a83606093836130f3565b81010312610937578051916001600160801b03831683036109375760208201519166ffffffffffffff831683036109375760400151926001600160401b0384168403610937579192915f613a5f565b3d9150613a76565b8091925060801c916001600160401b0366ffffffffffffff8360081c169260401c1690565b5060ff60015460081c1660048110156106865715613a02565b507f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316156139fb565b613b51613257565b90604051613b606060826130f3565b63ffffffff6013546001600160401b03811683526001600160401b038160401c16602084015260801c16604082015282525f6020830160408401915b60ff81166003811015613bfb5781613bd26001600160401b03613bf0600194613bd8613bcb60ff98601361450e565b9590614ffd565b94614ffd565b88519084613be7848d516134d6565b911690526134d6565b911690520116613b9c565b50505050565b6040906134a3949281528160208201520191613986565b60406134a3926060613c2982613736565b83517f976857ff3549736639259533761402dafca1262c63e75a156fcd6018f94aa3eb60208201526001600160a01b03918216818601529490613c6b826130a2565b16828601526020810135608086015263ffffffff613c8a858301613064565b1660a0860152013560c0840152602081013560e08401520135610100820152610100815261349e610120826130f3565b356001600160401b03811681036109375790565b3563ffffffff811681036109375790565b9060198110156133405760051b0190565b9190820391821161331057565b6040516303e1469160e61b81526020816004817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa9081156120f8575f91613d6f575b506001600160a01b03163303613d5c57565b630bd4212160e11b5f523360045260245ffd5b90506020813d602011613da1575b81613d8a602093836130f3565b8101031261093757613d9b906132b9565b5f613d4a565b3d9150613d7d565b60ff1680613dd657507f000000000000000000000000000000000000000000000000000000000000000090565b600103613e01577f000000000000000000000000000000000000000000000000000000000000000090565b7f000000000000000000000000000000000000000000000000000000000000000090565b6001600160401b03811161149757601f01601f191660200190565b613e4861519c565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b0316613e7b36613e25565b613e8860405191826130f3565b3681526020810190365f83375f6020368301015251902090803b156109375760405163967fee2960e01b8152915f918391829084908290613ecd90336004840161360c565b03925af180156120f857613ede5750565b5f613062916130f3565b60608151015190606060408160208401510151920151015160405191602083019384526040830152606082015260608152613f246080826130f3565b51902090565b60429060405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a08152613fbf60c0826130f3565b51902090602081519101206040519161190160f01b8352600283015260228201522090565b5f516020615f135f395f51905f525c61400a5760015f516020615f135f395f51905f525d565b633ee5aeb560e01b5f5260045ffd5b6140a09161402681613736565b9160208201359261409b614039846142ab565b91614042615236565b61404b86615919565b6140548161525b565b61405d866143a5565b9261407e633b9aca006001600160401b0361407787614411565b1602615345565b866060604051975f895260c089016040520135928660018961528b565b615b72565b50565b91906140ad614f0a565b6040516323b872dd60e01b5f9081526001600160a01b039586166004523060245260448490527f00000000000000000000000000000000000000000000000000000000000000009095169460209060648180895af19060015f511482161561413a575b6040525f60605215614127576130629293506151e6565b83635274afe760e01b5f5260045260245ffd5b90600181151661415257853b15153d15161690614110565b503d5f823e3d90fd5b602081016141776001600160401b03825116600a810490613cf0565b65ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001680911061428e5782516001600160401b03166005816141cb916001600160401b038094160490615216565b161061428e57604082019163ffffffff8351161561427f577fbabc7101b0d64a5f0f808d4ed303d8ea38cbcdc6220ee0bf17028f2f0287a1da926060926142145f80601361462d565b825160138054925193516001600160a01b03199093166001600160401b03929092169190911760409390931b600160401b600160801b03169290921760809190911b63ffffffff60801b1617815561426f905f90819061462d565b61427c6040518092613001565ba1565b638d441a4760e01b5f5260045ffd5b6001600160401b038251166309e74dbb60e01b5f5260045260245ffd5b60400163ffffffff6142bc82613cce565b1661038481106142f7575b42017f00000000000000000000000000000000000000000000000000000000000000000164ffffffffff16919050565b61430a575064ffffffffff610e106142c7565b61431863ffffffff91613cce565b6385884ce360e01b5f521660045261038460245260445ffd5b919060c08301925f905b6003821061434857505050565b60408082614358600194876134b7565b0193019101909161433b565b61436c614f0a565b90601d5461437a8282613354565b831061438557505050565b9061438f91613354565b9063f86ca76360e01b5f5260045260245260445ffd5b7f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff1681116143d957505f90565b7f000000000000000000000000000000000000000000000000000000000000000065ffffffffffff161061440c57600190565b600290565b6001600160401b0390613fc060015460401c9160061b161c1690565b60ff6001541661443f5761306261519c565b63a792dfa360e01b5f5260045ffd5b80546001600160801b031660809290921b6001600160801b031916919091179055565b6134a366ffffffffffffff6144fe6001600160401b036144f6614493866139d6565b92919590604051986144a660808b6130f3565b60018a528260208b01921682528560408b019516855260608a019760018060801b0316885260018060a01b03165f52601e60205260405f209851151560ff80198b541691161789555116876139a6565b51168461375a565b516001600160801b03168261444e565b91906145198361502e565b909354936001600160401b038086169560401c169460ff81941661454b575b5082039084039181111502928111150290565b61456a91935061455f90600a810490613cf0565b94600a810490613cf0565b93915f614538565b6001821161460f5760405163a9059cbb60e01b5f9081526001600160a01b0392831660045260248490527f00000000000000000000000000000000000000000000000000000000000000009092169160209060448180865af19060015f51148216156145f7575b604052156145e5575090565b635274afe760e01b5f5260045260245ffd5b90600181151661415257823b15153d151616906145d9565b9061461b5a828461554b565b6146285760011c90614572565b905090565b8161469b6146956146796002959661465661465161464a8861502e565b9790613354565b614ffd565b946001600160401b036001880196166001600160401b0319875416178655613354565b6001600160401b03855460401c16908180821091180218614ffd565b8261375a565b6146a442614ffd565b8154906001600160401b0360801b9060801b16906001600160401b0360801b1916179055610e1042045f52016020526146e260405f20918254613354565b9055565b906146f96146f3826155ae565b92614471565b80546001600160801b0393841660809190911c0392831161331057614729926147219161444e565b601d54613cf0565b601d55565b9060038110156133405760051b81013590603e1981360301821215610937570190565b3560ff811681036109375790565b91908110156133405760051b8101359060de1981360301821215610937570190565b903590601e198136030182121561093757018035906001600160401b0382116109375760200191813603831361093757565b939290927f0000000000000000000000000000000000000000000000000000000000000000614e83575b8315614e74577f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165f5b858110614df4575050604051606061482781836130f3565b5f5b818110614dc45750505f5b60ff81168760038210156148a4579161489d87876148958561488c614882828f8161487760ff9d61487c938f60019f6117c9614870918f61472e565b169161475f565b6134a6565b9661472e565b6020810190614781565b9290918a6134d6565b5193866155df565b0116614834565b5050509493925090505f925f60a0525f60a0525b600360ff60a051161015614c26576148d560ff60a05116866134d6565b51945f600360a05110156080525b602087015180821015614c0557816148fa91613cf0565b906080516133405760a05160011b600d01546001600160401b039061492390603f166040615216565b16918280821091180288519260408a015161494083831885613354565b5f19810190811161331057614954916136f0565b51603484028501905f60805261497160a05160011b600d01613627565b9084841860348686180204603414858514171561331057614996603486861802613e25565b966149a460405198896130f3565b8486186034028089526149b690613e25565b6020890190601f19013682378851916034890201905e815160c0526001600160401b0360c051169160018060801b03602082015116938394935f60805266ffffffffffffff60c05160081c165f5260a05160160160205260405f2054905b80898918018710614b2b57505081516001600160401b0316989050614b2698614b1f956001600160401b0393614abb93614ab5937f428a83155d50d870e606ec5bebe8778ddc7f418b2fb38acddbac5c44b4767cfc908790604090821604600160a01b805c905f905d614a8a6040518097612f95565b608086015260c060a0860152169280614aad60ff60a051169460c0830190615b4e565b0390a3614ffd565b936155ae565b614ae47f000000000000000000000000000000000000000000000000000000000000000061511f565b908260405195614af56080886130f3565b16855260018060801b0316602085015216604083015260608201525f60a05160011b600d01615459565b1890613354565b6148e3565b909194956001019560ff87168015614be7575b60018481921c1614614b8457603490602987015160d01c0195601581015160601c5c80614b70575b505b019190614a14565b614b7e90828a60a051615d8d565b5f614b66565b94614b8e87615d74565b83516034919060406001600160401b039182160490614bac8a614ffd565b91816040519316835216907fd4cf6adef40c14d55d85d22ca5a9aedc4990ec0843515ac7131181c71dcece30602060ff60a0511692a3614b68565b600888901c5f90815260a05160160160205260409020549350614b3e565b509094614c13929650613354565b60a0805160010160ff16905292936148b8565b91939290928115614d5657507f0000000000000000000000000000000000000000000000000000000000000000907f0000000000000000000000000000000000000000000000000000000000000000614d41575b50614c8457509050565b5f5b60ff81166003811015614d3a57614c9e82601361450e565b65ffffffffffff614cae85613da9565b1691818082109118021810614d2f575f5b858110614cd5575050600160ff915b0116614c86565b614ce76116d583614877848a8961475f565b6003841015613340576001600160401b03808560011b600d015416911690818110614d16575050600101614cbf565b83639c55979360e01b5f5260045260245260445260645ffd5b50600160ff91614cce565b5050509050565b9050637fffffff600c5460411c16115f614c7a565b5f5b60ff81166003811015614db5576060614d7182856134d6565b510151614d84575060010160ff16614d58565b906003811015613340576001600160401b039060011b600d015416906330283d7560e11b5f5260045260245260445ffd5b63f2ce93c560e01b5f5260045ffd5b602090604051614dd56080826130f3565b5f81525f83820152606060408201525f60608201528185015201614829565b614e07614e0282888a61475f565b6134e7565b90614e20614e1682898b61475f565b60c0810190614781565b9290843b15610937575f91614e4960405195869384936312c572c160e11b855260048501613c01565b0381865afa9182156120f857600192614e64575b500161480f565b5f614e6e916130f3565b5f614e5d565b6326190c7560e11b5f5260045ffd5b600c547f00000000000000000000000000000000000000000000000000000000000000006001600160401b03614eb88261511f565b166001600160401b038360a01c1614614efb57600160a01b600160e01b0390614ee09061511f565b60a01b16906001600160401b0360a01b191617600c556147dd565b634bf6f02560e11b5f5260045ffd5b6040516370a0823160e01b81523060048201526020816024817f00000000000000000000000000000000000000000000000000000000000000006001600160a01b03165afa9081156120f8575f91614f60575090565b90506020813d602011614f87575b81614f7b602093836130f3565b81010312610937575190565b3d9150614f6e565b814710614fe6575f808093819382614fa681613e25565b614fb360405191826130f3565b526001600160a01b03165af115614fc657565b3d15614fd7576040513d5f823e3d90fd5b63d6bda27560e01b5f5260045ffd5b504763cf47918160e01b5f5260045260245260445ffd5b6001600160401b038111615017576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b6001810154906001600160401b038260801c169261504c8442613cf0565b82546001600160401b038160401c16918281029281840414901517156133105760801c63ffffffff16908115611c0557046001600160401b038460401c16908103908111150290610e1080420495049360196150a88688613cf0565b1015615114579394600293909301936001600160401b03165b85841180615109575b1561510157601819840190848211613310576150f1915f528560205260405f205490613cf0565b928015613310575f1901926150c1565b945091509150565b5060198410156150ca565b5092509250505f9190565b1561518f5760405163a3b1b31d60e01b815260208160048160645afa80156120f8575f90615156575b6001600160401b0391501690565b506020813d602011615187575b81615170602093836130f3565b81010312610937576001600160401b039051615148565b3d9150615163565b6001600160401b03431690565b60ff60015460081c166004811015610686576001811415806151db575b6151c05750565b6396fe8cdd60e01b5f5260048110156106865760045260245ffd5b5060028114156151b9565b6151ee614f0a565b9081039081111502818103615201575050565b630ffb20d760e11b5f5260045260245260445ffd5b906001600160401b03809116911603906001600160401b03821161331057565b60015460ff811661443f5760081c60ff16600481101561068657600181036151c05750565b61526481615a18565b61526b5750565b631ecdd20960e31b5f9081526001600160a01b0391909116600452602490fd5b95946054949293918751880194600160581b600160f81b039060581b169060f81b17602085015260081b9160301b9060018060601b03199060601b1617176035820152015260548151019052565b60608101605481515104918215615340575f9260ff8251169083519161531160a085019182519460c087019586519003913390615b72565b505192633b9aca0060e08201926001600160401b0361533560ff8651955116614411565b160202019052525152565b505050565b80340361534f5750565b6323b18f5f60e01b5f523460045260245260445ffd5b6001600160401b038151511690606081510151906020810190604060606001600160401b03845151169351015191019060606001600160401b03835151169251015192604051946020860196875260408601526060850152608084015260a083015260c082015260c08152613f2460e0826130f3565b600160609180546001600160401b0381168552828060801b038160401c16602086015260c01c60408501520154910152565b8054600160401b600160c01b03191660409290921b600160401b600160c01b0316919091179055565b80546001600160c01b031660c09290921b6001600160c01b031916919091179055565b91906154b9578051825467ffffffffffffffff19166001600160401b0391909116178255602081015160019160609161549b906001600160801b03168561540d565b6154b26001600160401b0360408301511685615436565b0151910155565b634e487b7160e01b5f525f60045260245ffd5b903590601e198136030182121561093757018035906001600160401b0382116109375760200191606082023603831361093757565b9190811015613340576060020190565b9061551e6146f3826155ae565b805460801c6001600160801b039384160192831161331057614729926155439161444e565b601d54613354565b60405163a9059cbb60e01b81526001600160a01b03909116600482015260248101919091526020915f9160449183907f000000000000000000000000000000000000000000000000000000000000000090f160015f5114601f3d11163d15171690565b6001600160801b0381116155c8576001600160801b031690565b6306dfcc6560e41b5f52608060045260245260445ffd5b93909291926003851015613340578460011b926156018185600d015496615cd4565b959195929092156159005750811580156158dc575b6158d2576001600160401b0361563681881661563186613cba565b615216565b16948286118060608b01526158c757603461565387600e95613cf0565b020180895291015461566485613704565b9160405160348702820192602085019260208301915b8582106158aa575050505050508060408801525f19840190848211613310576020916156a5916136f0565b5191013503615894579063ffffffff6156d492959395169081808210911802186001600160401b038516613354565b93815191856001600160401b038616956156ef86601361450e565b819881986156fc816159ac565b65ffffffffffff61570c83613da9565b169a66ffffffffffffff8760081c165f5282601601602052600160405f2054945b019d8e1161586e5760298b015160d01c908b5160f81c60028114908115615863575b50158015615859575b8015615850575b6158235760ff8f9e9f168015615807575b60018681921c16146157f9578082118f81156157ef575b506157b95781600192603492039f039b601581015160601c805c602983015160d01c01905d5b019a9c90889e9161572d565b9350505050602098506136eb97506157e59394506001600160401b039599969a915b039103601361462d565b16905f1901613cf0565b905082118f615787565b9d9a600191506034906157ad565b60088f901c5f9081526016860160205260409020549550615770565b6001600160401b038f60ff6158388792614ffd565b916379dd2e9b60e11b5f52166004521660245260445ffd5b508c821161575f565b5082821115615758565b60039150145f61574f565b92505050602098506136eb97506157e59394506001600160401b039599919a969a6157db565b60ff8463ea3e1b1b60e01b5f521660045260245ffd5b8352603481835e602060346054852092838752019401939061567a565b505050505050505050565b5050505050505050565b506001600160401b0386166001600160401b036158f885613cba565b161115615616565b60ff886306cdc69760e01b5f521660045260245260445ffd5b65ffffffffffff60015460101c1690818110801561597b575b61593a575050565b63a8cc372f60e01b5f5260045260245265ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001660445260645ffd5b5065ffffffffffff7f0000000000000000000000000000000000000000000000000000000000000000168111615932565b60ff16806159b957505f90565b6001036159ec5765ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001690565b65ffffffffffff7f00000000000000000000000000000000000000000000000000000000000000001690565b600160ff818060a01b03831692161b7f000000000000000000000000000000000000000000000000000000000000000016615a5257505f90565b8015908115615b44575b8115615b11575b8115615ade575b8115615aab575b8115615a7b575090565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031614919050565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031681149150615a71565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031681149150615a6a565b7f00000000000000000000000000000000000000000000000000000000000000006001600160a01b031681149150615a63565b3081149150615a5c565b805180835260209291819084018484015e5f828201840152601f01601f1916010190565b909392936003821015613340578160011b9081600601908154966001600160401b038816976001600160401b03604016928315611c0557600796615c7b946001600160401b038c1604917f67ea8c6eb02e51b67bdca30e8a5ee190cb178492643c0ed715e254b99bc63c8260ff6001600160401b0360405193615bf5858c6153db565b60a0608086015260018060a01b0316951693169180615c188d60a0830190615b4e565b0390a4615c606001600160401b03615c4f7f000000000000000000000000000000000000000000000000000000000000000061511f565b9a8160548b51041601169985615436565b6001600160801b0391821660409190911c821601168261540d565b6001600160401b0386166001600160401b031982541617905501805491604051906020808251830101910191602081015b828410615cba575050505055565b909192948252603485825e60548083209501929190615cac565b9091821580159081615d5a575b50615d505760405192820183805b828510615d0c57603f8101601f1916604052603491900304921490565b93603491506001600160f81b031981351015615d335780828092873701935b018490615cef565b601b90826033198701875e601a6001820160158801370193615d2b565b5f92508291508190565b9050613340576001600160f81b031982358116145f615ce1565b60406001915f1990081b600160a01b5c17600160a01b5d565b9192906029601585015160601c94015160d01c91615dab8186615ebd565b615eb45780615dbb848093613cf0565b865d141580615ea4575b613bfb5760ff601c5460201c1680615e92575b615e5a575b615de78285615511565b615df081615d74565b6001600160401b035f19615e0383614ffd565b604093929101166001600160401b03604092615e467fb480212e12ceea5f4ebaf7a968459ea8e4bf0e632b814735158f3fba9c1883d3958360ff95160491614ffd565b9582855197168752602087015216941692a4565b81615e63614f0a565b108015615e7f575b15615ddd576338db6bf160e21b5f5260045ffd5b50615e8c5a60013061554b565b15615e6b565b50615e9e5a833061554b565b15615dd8565b50615eaf8285615ebd565b615dc5565b505050505f905d565b90601c549063ffffffff821691643fffffffc05a9160061b168381046040148415171561331057603f90049061271082018092116133105710615f03576134a39261554b565b632eea15db60e11b5f5260045ffdfe9b779b17422d0df92223018b32b4d1fa46e071723d6817e2486d003becc55f0060a08060405234603e5760643b15156080525f80546001600160a01b031916331790556109629081610043823960805181818161037f01526107750152f35b5f80fdfe608060405260033611610010575f80fd5b5f3560e01c806301b573b71461062b5780630bb4b6aa1461058a5780632002e18d146103c957806338871b8a1461025c5780635e280f1114610235578063c9d71ed6146101f0578063d4205af1146100ce5763dbbb415514610070575f80fd5b346100ca5760203660031901126100ca576004356001600160a01b038116908190036100ca575f546001600160a01b03811633036100b7576001600160a01b031916175f55005b6339e7e94b60e01b5f523360045260245ffd5b5f80fd5b346100ca5760403660031901126100ca576004356001600160a01b038116908190036100ca576024356001600160401b0381116100ca57610113903690600401610662565b909161011e82610713565b9061012c6040519283610692565b82825261013883610713565b6020830190601f19013682375f5b848110156101a357825f52600160205260405f20908060051b91828801355f526020526001600160401b0360405f205416855182101561018f5760206001938701015201610146565b634e487b7160e01b5f52603260045260245ffd5b8184604051918291602083019060208452518091526040830191905f5b8181106101ce575050500390f35b82516001600160401b03168452859450602093840193909201916001016101c0565b346100ca5760403660031901126100ca576004356001600160a01b03811681036100ca575f546001600160a01b031633036100b7575f610233916024359061072a565b005b346100ca575f3660031901126100ca575f546040516001600160a01b039091168152602090f35b346100ca5760603660031901126100ca576004356001600160a01b038116908181036100ca576044356001600160401b0381116100ca576102a1903690600401610662565b5f54909391906001600160a01b031633036100b757815f5260026020526102cb60405f20936106c7565b602435036103b657604051933385528060208601528354928360408701527f20089cc18a9ad9af64bb306effafbcc25589e3d26a3745cccf42177353e3ea5160a0600187019788546001600160401b03811660608301526001600160401b0319166080820152a260405160208101938452916001600160fb1b0382116100ca578260409161036d9360051b80918484013781010301601f198101835282610692565b51902090556001600160401b036103a37f000000000000000000000000000000000000000000000000000000000000000061082e565b82546001600160401b0319169116179055005b50631b4178cb60e31b5f5260045260245ffd5b346100ca5760803660031901126100ca576004356001600160a01b038116908190036100ca576024356001600160401b0381116100ca5780360360806003198201126100ca575f54606435906001600160a01b031633036100b75760048301356001600160a01b038116949092908584036100ca5761044f60448601356044358661072a565b60248501358042101561057857508514159384610483575b5050505061047157005b634d0141bd60e11b5f5260045260245ffd5b9293509091606481013591602219018212156100ca5701916004830135926001600160401b0384116100ca576024019183360383136100ca576104c78484836108b6565b506004819592951015610564578690159485610551575b505083156104f6575b50505090501582808080610467565b5f93508460209560649260405194630b135d3f60e11b8652600486015260406024860152816044860152838501378281018201859052601f01601f191601915afa630b135d3f60e11b5f5114601f3d111616808380806104e7565b6001600160a01b031614935085876104de565b634e487b7160e01b5f52602160045260245ffd5b633d91b05f60e01b5f5260045260245ffd5b346100ca5760203660031901126100ca576004356001600160a01b038116908190036100ca575f604080516105c0606082610692565b82815282602082015201525f526002602052606060405f206040516105e58382610692565b6001600160401b03600183549384845201549160406020820191838516835201928219168352604051938452511660208301526001600160401b03199051166040820152f35b346100ca5760203660031901126100ca576004356001600160a01b03811681036100ca5761065a6020916106c7565b604051908152f35b9181601f840112156100ca578235916001600160401b0383116100ca576020808501948460051b0101116100ca57565b90601f801991011681019081106001600160401b038211176106b357604052565b634e487b7160e01b5f52604160045260245ffd5b6001600160a01b03165f90815260026020908152604091829020805460019091015483519283019182526001600160401b0319168284015291815261070d606082610692565b51902090565b6001600160401b0381116106b35760051b60200190565b6001600160a01b03165f8181526002602090815260408083206001835281842086855290925290912054929390926001600160401b03166108175782540361080557906001916107997f000000000000000000000000000000000000000000000000000000000000000061082e565b905f528260205260405f20845f526020526001600160401b0360405f2091166001600160401b031982541617905501906001600160401b038254916040519060208201908319851682526040830152604082526107f7606083610692565b821991519020169116179055565b631b4178cb60e31b5f5260045260245ffd5b83826315f7619f60e11b5f5260045260245260445ffd5b156108a95760405163a3b1b31d60e01b815260208160048160645afa801561089e575f90610865575b6001600160401b0391501690565b506020813d602011610896575b8161087f60209383610692565b810103126100ca576001600160401b039051610857565b3d9150610872565b6040513d5f823e3d90fd5b6001600160401b03431690565b90604183036108e0576108d99250602081013591604082359201355f1a906108ea565b9192909190565b50505f9160029190565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411610957579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa1561089e575f516001600160a01b0381161561094d57905f905f90565b505f906001905f90565b5050505f91600391905660c080604052346106a1576125f6803803809161001c82856106a5565b83398101906020818303126106a1578051906001600160401b0382116106a1570160c0818303126106a1576040519161005660c0846106a5565b61005f826106c8565b835261006d602083016106c8565b6020840190815260408301519092906001600160401b0381116106a157826100969183016106dc565b60408501908152606082015190926001600160401b0382116106a1576100bd9183016106dc565b926060850193845260808201519160ff831683036106a1576080860192835260a0015163ffffffff811681036106a15760a0860190815260643b151560a05263ffffffff81511615610692575163ffffffff16608052516001600160a01b0316938415610645575f546001600160a01b03168514801561067c575b8015610667575b61065457600180546001600160a01b0319168617905561015e5f6107b2565b61016860016107b2565b604051947fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2516001600160a01b0316928315610645576001546001600160a01b03168414610632575f80546001600160a01b031990811686178255600280549091169055600780548088529082527fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891879160208301915b818110610619575050610218925003866106a5565b5f5b85518110156102a95761022d818761074b565b51610239816007610817565b156102975790816001925f5260096020525f5260096020525f6002604082208281558285820155015561026c818861074b565b517fbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb705f80a20161021a565b635127298560e11b5f5260045260245ffd5b50836102b45f6107b2565b6102be60016107b2565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a25190518151919060ff8116600381108015610610575b8015610603575b6105ec575f5b600354811015610344578061031d6001926003610773565b838060a01b0391549060031b1c165f52600460205260405f2060ff19815416905501610305565b5084935f805b8282106105845750506001546001600160a01b03165f8181526004602052604090205490915060ff1661057257508251916001600160401b03831161055e5768010000000000000000831161055e5760035483600355808410610533575b5060208401928360035f5260205f205f5b83811061051657505050506001549060ff60a01b9060a01b169060ff60a01b19161760015560405192604084019060408552518091526060840192905f5b8181106104f757867fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf8780888860208301520390a15f5b815180518210156104cf576001600160a01b039061044d90839061074b565b51600154911691906001600160a01b031682146104bc5761046f826005610906565b506020600554116104ad576001917fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c76020604051858152a20161042e565b63368d04e760e21b5f5260045ffd5b50635f27a82d60e01b5f5260045260245ffd5b604051611c97908161095f82396080518181816104460152611773015260a051816107750152f35b82516001600160a01b03168552602094850194909201916001016103f7565b82516001600160a01b0316818301556020909201916001016103b9565b60035f52838060205f20019103905f5b8281106105515750506103a8565b5f82820155600101610543565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b03610596838861074b565b51166001600160a01b0390911610156105dd5760016001600160a01b036105bd838861074b565b511691825f52600460205260405f208260ff19825416179055019061034a565b63af39015160e01b5f5260045ffd5b839063b8f1f4df60e01b5f5260045260245260445ffd5b508360011c8111156102ff565b508381116102f8565b845483526001948501948a945060209093019201610203565b83635f27a82d60e01b5f5260045260245ffd5b63d92e233d60e01b5f5260045ffd5b84635f27a82d60e01b5f5260045260245ffd5b50845f52600660205260405f2054151561013f565b50845f52600460205260ff60405f205416610138565b6350c0eb2960e11b5f5260045ffd5b5f80fd5b601f909101601f19168101906001600160401b0382119082101761055e57604052565b51906001600160a01b03821682036106a157565b9080601f830112156106a1578151916001600160401b03831161055e578260051b906040519361070f60208401866106a5565b84526020808501928201019283116106a157602001905b8282106107335750505090565b60208091610740846106c8565b815201910190610726565b805182101561075f5760209160051b010190565b634e487b7160e01b5f52603260045260245ffd5b805482101561075f575f5260205f2001905f90565b90600281101561079e575f5260205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b6001600160a01b036107c582600a610788565b541615610814576107d781600a610788565b80546001600160a01b0319169055600281101561079e577f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb5f80a2565b50565b906001820191815f528260205260405f20548015155f146108fe575f1981018181116108ea5782545f198101919082116108ea5781810361089f575b5050508054801561088b575f19019061086c8282610773565b8154905f199060031b1b19169055555f526020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b6108d56108af6108bf9386610773565b90549060031b1c92839286610773565b819391549060031b91821b915f19901b19161790565b90555f528360205260405f20555f8080610853565b634e487b7160e01b5f52601160045260245ffd5b505050505f90565b5f828152600182016020526040902054610958578054906801000000000000000082101561055e57826109436108bf846001809601855584610773565b90558054925f520160205260405f2055600190565b50505f9056fe608060405260033611610010575f80fd5b5f3560e01c80630e18b6811461126a57806318cb2b1814611225578063200d2ed214610dc1578063258ae58214610d8557806326eb0f4a14610cb257806342cde4e814610c8f578063452a932014610c6757806346f0975a14610bd25780634cdb99ea14610a6d578063562aa20114610a2f5780637beca40814610a005780638a0dac4a146109c5578063967fee2914610993578063b2fe131e146106c2578063ba90435f146105be578063bc5a537714610576578063bea2080114610546578063c4d252f5146104d6578063cd5ad4c51461046a578063d33219b41461042a578063daf3f08b146101355763f851a4401461010a575f80fd5b34610131575f366003190112610131575f546040516001600160a01b039091168152602090f35b5f80fd5b34610131576040366003190112610131576004356001600160401b0381116101315736602382011215610131578060040135906001600160401b0382116101315760248260051b8201013681116101315760243560ff811691828203610131576101b16101a336365f61145b565b602081519101203330611832565b6101ba8561131f565b946101c860405196876112fe565b8552602085019360240190845b81831061040a57505050835192600383108015610401575b80156103f4575b6103dd575f5b60035481101561023957806102126001926003611a07565b838060a01b0391549060031b1c165f52600460205260405f2060ff198154169055016101fa565b5084935f805b8282106103755750506001546001600160a01b03165f8181526004602052604090205490915060ff1661036357508351906001600160401b03821161034f57600160401b821161034f5760035482600355808310610324575b5060035f5260205f205f5b838110610307576001805460ff60a01b191660a087901b60ff60a01b16179055604080518181527fe71ec596e19c24ccc6eae6e95574e3bc1fccfe50298b08cd62d24cbe9f494acf91819089906102fc9083018c6112c2565b9060208301520390a1005b82516001600160a01b0316818301556020909201916001016102a3565b60035f52828060205f20019103905f5b828110610342575050610298565b5f82820155600101610334565b634e487b7160e01b5f52604160045260245ffd5b635f27a82d60e01b5f5260045260245ffd5b6001600160a01b036103878389611336565b51166001600160a01b0390911610156103ce5760016001600160a01b036103ae8389611336565b511691825f52600460205260405f208260ff19825416179055019061023f565b63af39015160e01b5f5260045ffd5b505063b8f1f4df60e01b5f5260045260245260445ffd5b508360011c8311156101f4565b508383116101ed565b82356001600160a01b0381168103610131578152602092830192016101d5565b34610131575f36600319011261013157602060405163ffffffff7f0000000000000000000000000000000000000000000000000000000000000000168152f35b34610131576020366003190112610131576004356001600160a01b038116908190036101315761049e6101a336365f61145b565b600280546001600160a01b031916821790557f0cc480c920b59003be60d60bb7b685b220d313037231045fbea988d33938d8675f80a2005b346101315760203660031901126101315760043560018060a01b035f541633141580610531575b61051e5761050a816119b4565b505f516020611c775f395f51905f525f80a2005b636d60e0b760e11b5f523360045260245ffd5b506001546001600160a01b03163314156104fd565b34610131576020366003190112610131576004355f5260096020526020600160405f20015460c01c604051908152f35b34610131576060366003190112610131576004356002811015610131576024356001600160a01b0381168103610131576020916105b691604435916114a0565b604051908152f35b346101315760203660031901126101315760043560028110156101315780159081156106b9576105f160015b600a61135e565b906001600160a01b0361060582600a61135e565b541633036106a6576001600160401b0361062361062d92600a61135e565b5460a01c16611972565b546001600160a01b0381161515908161066e575b5061065f571561065657610654336115c8565b005b6106543361189e565b63483bb49560e11b5f5260045ffd5b6001600160401b03915060a01c166212750081018091116106925742111582610641565b634e487b7160e01b5f52601160045260245ffd5b63a0e5a0d760e01b5f523360045260245ffd5b6105f15f6105ea565b34610131576040366003190112610131576004356001600160a01b038116808203610131576024356001600160401b03811161013157610706903690600401611295565b5f5491939092916001600160a01b03163303610980576107389061072b36858761145b565b6020815191012090611942565b91610744836007611ab0565b1561096d5760406007541161095e5783356001600160e01b03198116906004831061093e575b5061077361176c565b7f0000000000000000000000000000000000000000000000000000000000000000156109155760405163a3b1b31d60e01b815260208160048160645afa90811561090a575f916108d7575b5060209686945f516020611c575f395f51905f52946001600160401b0360028196606096935b604051916107f360a0846112fe565b8b83528e8301918d8352604084019063ffffffff60e01b168152858a8501921682528560808501971687528c5f528f6009905260405f2093518455600184019260018060a01b039060018060a01b039051161660018060a01b0319845416178355519082549060018060c01b0319905160c01b169163ffffffff60a01b9063ffffffff60a01b9060401c16169060018060a01b031617179055019151168519825416179055806108a161176c565b9260405195869416845260408b850152816040850152848401375f828201840152601f01601f19168101030190a3604051908152f35b90506020813d602011610902575b816108f2602093836112fe565b81010312610131575160206107be565b3d91506108e5565b6040513d5f823e3d90fd5b606060209686945f516020611c575f395f51905f52946001600160401b036002819643936107e4565b6001600160e01b0319600484900360031b81901b9091161690508561076a565b63743fa1b960e01b5f5260045ffd5b826335f4554160e21b5f5260045260245ffd5b630bd4212160e11b5f523360045260245ffd5b34610131576040366003190112610131576004356001600160a01b038116810361013157610654906024359033611832565b34610131576020366003190112610131576004356001600160a01b038116810361013157610654906109fb6101a336365f61145b565b61189e565b346101315760203660031901126101315760043560028110156101315780610a2a6106549261170c565b6117cd565b34610131576020366003190112610131576004356001600160a01b03811690819003610131575f526006602052602060405f20541515604051908152f35b3461013157608036600319011261013157600435600281101561013157602435906001600160a01b0382169081830361013157604435926064356001600160401b03811161013157610ac3903690600401611295565b91610acd8461170c565b85421015610bbf57839495610ae591610aea956114a0565b611388565b610af261176c565b6001610aff83600a61135e565b5460e01c0163ffffffff81116106925760405191610b1e6060846112fe565b8483526001600160401b03602084019116815263ffffffff6040840192168252610b4984600a61135e565b92519051915160a09290921b67ffffffffffffffff60a01b166001600160a01b03919091161760e09190911b6001600160e01b0319161790557f470c89c53a70968d24d8b2af0e001beb0863fbc6003a5280e3f274c82916178d6020610bad61176c565b6001600160401b0360405191168152a3005b8563ec6e70f960e01b5f5260045260245ffd5b34610131575f36600319011261013157604051600380548083525f91825260208301917fc2575a0e9e593c00f959f8c92f12db2869c3395a3b0502d05e2516446f71f85b91905b818110610c4857610c4485610c30818703826112fe565b6040519182916020835260208301906112c2565b0390f35b82546001600160a01b0316845260209093019260019283019201610c19565b34610131575f366003190112610131576001546040516001600160a01b039091168152602090f35b34610131575f36600319011261013157602060ff60015460a01c16604051908152f35b34610131576040366003190112610131576004356001600160a01b038116908190036101315760243580151590818103610131575f546001600160a01b03163303610980576001546001600160a01b03168314610d725715610d6157610d19826005611ab0565b505b602060055411610d525760207fb7c2923b16660bec8b238cf9b08db60260168ce0dc0bedc37ae4306c6f5942c791604051908152a2005b63368d04e760e21b5f5260045ffd5b610d6c826005611b91565b50610d1b565b82635f27a82d60e01b5f5260045260245ffd5b34610131576040366003190112610131576024356001600160401b03811161013157610db8610654913690600401611295565b90600435611388565b34610131575f36600319011261013157604051610ddf60c0826112fe565b5f80825260208201819052604082015260608082018190526080820152604080519190610e0c81846112fe565b5f5b8181106111fc578360a084015260405180816020600754928381520160075f5260205f20925f5b8181106111e3575050610e4a925003826112fe565b805190610e568261131f565b91610e6460405193846112fe565b808352610e73601f199161131f565b015f5b8181106111ac5750505f5b8151811015610f0f5780610e9760019284611336565b515f52600960205260405f206001600160401b03600260405192610ebc60a0856112fe565b8054845285810154868060a01b038116602086015263ffffffff60e01b8160401b16604086015260c01c60608501520154166080820152610efd8286611336565b52610f088185611336565b5001610e81565b82604051610f1e6040826112fe565b610f295f600a61135e565b60405190610f386060836112fe565b546001600160a01b038116825260a081901c6001600160401b0316602083015260e01c60408201528152610f6e6001600a61135e565b60405190610f7d6060836112fe565b5460018060a01b03811682526001600160401b038160a01c16602083015260e01c6040820152602082015260018060a01b035f541660018060a01b03600254169160018060a01b03600154169360405180602060055491828152019060055f5260205f20905f5b8181106111965750505081610ffa9103826112fe565b6040519361100960c0866112fe565b84526020840194855260408401958652606084019081526080840191825260a084019283526040519586956020875261018087019560018060a01b03905116602088015260018060a01b03905116604087015260018060a01b03905116606086015251926101606080860152835180915260206101a086019401905f5b818110611174575050505191601f198482030160a0850152602080845192838152019301905f5b818110611114575050505160c083015f905b600282106110ce575050500390f35b82939450606060209163ffffffff60406001959651868060a01b0381511684526001600160401b03868201511686850152015116604082015201930191018493926110bf565b9194509192602060a06001926001600160401b0360808951805184528680861b0386820151168685015263ffffffff60e01b60408201511660408501528260608201511660608501520151166080820152019501910191859493926110ad565b82516001600160a01b0316865287965060209586019590920191600101611086565b8254845260209093019260019283019201610fe4565b6020906040516111bd60a0826112fe565b5f81525f838201525f60408201525f60608201525f608082015282828701015201610e76565b8454835260019485019486945060209093019201610e35565b60209060405161120d6060826112fe565b5f81525f838201525f60408201528186015201610e0e565b34610131575f366003190112610131575f546001600160a01b031633141580611255575b61051e5761065461164a565b506001546001600160a01b0316331415611249565b34610131575f366003190112610131576002546001600160a01b031633036106a657610654336115c8565b9181601f84011215610131578235916001600160401b038311610131576020838186019501011161013157565b90602080835192838152019201905f5b8181106112df5750505090565b82516001600160a01b03168452602093840193909201916001016112d2565b90601f801991011681019081106001600160401b0382111761034f57604052565b6001600160401b03811161034f5760051b60200190565b805182101561134a5760209160051b010190565b634e487b7160e01b5f52603260045260245ffd5b906002811015611374575f5260205260405f2090565b634e487b7160e01b5f52602160045260245ffd5b604183066114485760015460a01c60ff16604184048181106114335750505f905f915b8483106113b9575050505050565b60418301808411610692578510610131576113e5906113dc604185870185611a1c565b90939193611a50565b6001600160a01b0382811691168111156103ce57805f52600460205260ff60405f205416156114215750916041810180911161069257916113ab565b635014b04960e11b5f5260045260245ffd5b6359b8466f60e01b5f5260045260245260445ffd5b82632208c62960e01b5f5260045260245ffd5b9291926001600160401b03821161034f5760405191611484601f8201601f1916602001846112fe565b829481845281830111610131578281602093845f960137010152565b91906114ad83600a61135e565b5460e01c916040519260208401927fac783299f36bfe8b946a099bd4f2c2857c965018aa029e44d3fce073b4bdae3a8452600286101561137457604295604086015260018060a01b03166060850152608084015260a083015260a0825261151560c0836112fe565b60405160208101907f8b73c3c69bb8fe3d512ecc4cf759cc79239f7b179b0ffacaa9a75d522b39400f82527fdfbe20314c53bdf64598c2b095e061c3bfba409a96835efc374a782cac8ce1f260408201527fc89efdaa54c0f20c7adf612882df0950f5a951637e0307cdcb4c672f298b8bc660608201524660808201523060a082015260a081526115a760c0826112fe565b519020915190206040519161190160f01b8352600283015260228201522090565b6001600160a01b0316801561163b576001546001600160a01b03168114610363575f80546001600160a01b0319168217905561160261164a565b61160b5f6117cd565b61161560016117cd565b7f8fe72c3e0020beb3234e76ae6676fa576fbfcae600af1c4fea44784cf0db329c5f80a2565b63d92e233d60e01b5f5260045ffd5b600280546001600160a01b0319169055604051600780548083525f9182529192917fa66cc928b5edb82af9bd49922954155ab7b0942694bea4ce44661d9a8736c68891849160208301915b8181106116f35750506116aa925003836112fe565b5f5b82518110156116ee57806116cb6116c560019386611336565b516119b4565b506116d68185611336565b515f516020611c775f395f51905f525f80a2016116ac565b509050565b8454835260019485019487945060209093019201611695565b600281101561137457801580611757575b6117445760011480611730575b61098057565b505f546001600160a01b031633141561172a565b63a252c15160e01b5f523360045260245ffd5b506001546001600160a01b031633141561171d565b63ffffffff7f0000000000000000000000000000000000000000000000000000000000000000164201804211610692576001600160401b0381116117b6576001600160401b031690565b6306dfcc6560e41b5f52604060045260245260445ffd5b6001600160a01b036117e082600a61135e565b54161561182f576117f281600a61135e565b80546001600160a01b03191690556002811015611374577f7b190127814ce43eeafe87c540cd1ac50d14fa5cd10494c4b086ef9837746cfb5f80a2565b50565b5f546001600160a01b0392831694939216840361188b57611854929350611942565b611865611860826119b4565b611972565b7fa74c8847d513feba22a0f0cb38d53081abf97562cdb293926ba243689e7c41ca5f80a2565b83630bd4212160e11b5f5260045260245ffd5b6001600160a01b0316801561163b575f546001600160a01b03168114801561192c575b8015611917575b61036357600180546001600160a01b031916821790556118e75f6117cd565b6118f160016117cd565b7fe6c09ffe4572dc9ceaa5ddde4ae41befa655d6fdfe8052077af0970f700e942e5f80a2565b50805f52600660205260405f205415156118c8565b50805f52600460205260ff60405f2054166118c1565b604080516001600160a01b039092166020830190815282820193909352815261196c6060826112fe565b51902090565b8042106119a257621275008101809111610692578042116119905750565b631b86403160e11b5f5260045260245ffd5b632d4cba9360e11b5f5260045260245ffd5b906119c0826007611b91565b156119f457815f526009602052600160405f20015460c01c915f5260096020525f6002604082208281558260018201550155565b50635127298560e11b5f5260045260245ffd5b805482101561134a575f5260205f2001905f90565b9060418303611a4657611a3f9250602081013591604082359201355f1a90611b19565b9192909190565b50505f9160029190565b60048110156113745780611a62575050565b60018103611a795763f645eedf60e01b5f5260045ffd5b60028103611a94575063fce698f760e01b5f5260045260245ffd5b600314611a9e5750565b6335e2f38360e21b5f5260045260245ffd5b5f828152600182016020526040902054611b1357805490600160401b82101561034f5782611afe611ae8846001809601855584611a07565b819391549060031b91821b915f19901b19161790565b90558054925f520160205260405f2055600190565b50505f90565b91906fa2a8918ca85bafe22016d0b997e4df60600160ff1b038411611b86579160209360809260ff5f9560405194855216868401526040830152606082015282805260015afa1561090a575f516001600160a01b03811615611b7c57905f905f90565b505f906001905f90565b5050505f9160039190565b906001820191815f528260205260405f20548015155f14611c4e575f1981018181116106925782545f1981019190821161069257818103611c19575b50505080548015611c05575f190190611be68282611a07565b8154905f199060031b1b19169055555f526020525f6040812055600190565b634e487b7160e01b5f52603160045260245ffd5b611c39611c29611ae89386611a07565b90549060031b1c92839286611a07565b90555f528360205260405f20555f8080611bcd565b505050505f9056fe383b20b35aa4d46bfd174967795de5a64295e90fda4120e124cf94c49a761abfbaa1eb22f2a492ba1a5fea61b8df4d27c6c8b5f3971e63bb58fa14ff72eedb70",
}

// Vault is an auto generated Go binding around an Ethereum contract.
type Vault struct {
	abi abi.ABI
}

// GetABI returns the ABI associated with this contract binding.
func (c *Vault) GetABI() abi.ABI {
	return c.abi
}

// NewVault creates a new instance of Vault.
func NewVault() *Vault {
	parsed, err := VaultMetaData.ParseABI()
	if err != nil {
		panic(errors.New("invalid ABI: " + err.Error()))
	}
	return &Vault{abi: *parsed}
}

// Instance creates a wrapper for a deployed contract instance at the given address.
// Use this to create the instance object passed to abigen v2 library functions Call, Transact, etc.
func (c *Vault) Instance(backend bind.ContractBackend, addr common.Address) *bind.BoundContract {
	return bind.NewBoundContract(addr, c.abi, backend, backend, backend)
}

// PackConstructor is the Go binding used to pack the parameters required for
// contract deployment.
//
// Solidity: constructor((uint256,address,address,address,uint48[3],uint32[3],uint8,uint32,bool,(uint64,uint64,uint32),(uint48,uint64[3],address),(address,address,address[],address[],uint8,uint32)) config, address dollar, uint32 payoutGas) returns()
func (vault *Vault) PackConstructor(config Config, dollar common.Address, payoutGas uint32) []byte {
	enc, err := vault.abi.Pack("", config, dollar, payoutGas)
	if err != nil {
		panic(err)
	}
	return enc
}

// PackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xde242ff4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function allowance() view returns(((uint64,uint64,uint32),uint64[3],uint64[3]) left)
func (vault *Vault) PackAllowance() []byte {
	enc, err := vault.abi.Pack("allowance")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackAllowance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xde242ff4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function allowance() view returns(((uint64,uint64,uint32),uint64[3],uint64[3]) left)
func (vault *Vault) TryPackAllowance() ([]byte, error) {
	return vault.abi.Pack("allowance")
}

// UnpackAllowance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xde242ff4.
//
// Solidity: function allowance() view returns(((uint64,uint64,uint32),uint64[3],uint64[3]) left)
func (vault *Vault) UnpackAllowance(data []byte) (IInboxAllowance, error) {
	out, err := vault.abi.Unpack("allowance", data)
	if err != nil {
		return *new(IInboxAllowance), err
	}
	out0 := *abi.ConvertType(out[0], new(IInboxAllowance)).(*IInboxAllowance)
	return out0, nil
}

// PackBacking is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc9503fe2.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function backing() view returns(uint256 amount)
func (vault *Vault) PackBacking() []byte {
	enc, err := vault.abi.Pack("backing")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackBacking is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc9503fe2.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function backing() view returns(uint256 amount)
func (vault *Vault) TryPackBacking() ([]byte, error) {
	return vault.abi.Pack("backing")
}

// UnpackBacking is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xc9503fe2.
//
// Solidity: function backing() view returns(uint256 amount)
func (vault *Vault) UnpackBacking(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("backing", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackCheckpointDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x24b3d2a0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function checkpointDigest((uint64,bytes32)[3] checkpoint) view returns(bytes32)
func (vault *Vault) PackCheckpointDigest(checkpoint [3]Position) []byte {
	enc, err := vault.abi.Pack("checkpointDigest", checkpoint)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCheckpointDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x24b3d2a0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function checkpointDigest((uint64,bytes32)[3] checkpoint) view returns(bytes32)
func (vault *Vault) TryPackCheckpointDigest(checkpoint [3]Position) ([]byte, error) {
	return vault.abi.Pack("checkpointDigest", checkpoint)
}

// UnpackCheckpointDigest is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x24b3d2a0.
//
// Solidity: function checkpointDigest((uint64,bytes32)[3] checkpoint) view returns(bytes32)
func (vault *Vault) UnpackCheckpointDigest(data []byte) ([32]byte, error) {
	out, err := vault.abi.Unpack("checkpointDigest", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackClose is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc74073a1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function close(address newSuccessor) returns()
func (vault *Vault) PackClose(newSuccessor common.Address) []byte {
	enc, err := vault.abi.Pack("close", newSuccessor)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackClose is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc74073a1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function close(address newSuccessor) returns()
func (vault *Vault) TryPackClose(newSuccessor common.Address) ([]byte, error) {
	return vault.abi.Pack("close", newSuccessor)
}

// PackCursors is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3e7fa1e0.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function cursors() view returns((uint64,uint128,uint64,bytes32)[3])
func (vault *Vault) PackCursors() []byte {
	enc, err := vault.abi.Pack("cursors")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackCursors is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3e7fa1e0.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function cursors() view returns((uint64,uint128,uint64,bytes32)[3])
func (vault *Vault) TryPackCursors() ([]byte, error) {
	return vault.abi.Pack("cursors")
}

// UnpackCursors is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x3e7fa1e0.
//
// Solidity: function cursors() view returns((uint64,uint128,uint64,bytes32)[3])
func (vault *Vault) UnpackCursors(data []byte) ([3]Tally, error) {
	out, err := vault.abi.Unpack("cursors", data)
	if err != nil {
		return *new([3]Tally), err
	}
	out0 := *abi.ConvertType(out[0], new([3]Tally)).(*[3]Tally)
	return out0, nil
}

// PackDebtOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd283e75f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function debtOf(address creditor) view returns(uint128 amount, uint56 payments, uint64 paidAt)
func (vault *Vault) PackDebtOf(creditor common.Address) []byte {
	enc, err := vault.abi.Pack("debtOf", creditor)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDebtOf is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd283e75f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function debtOf(address creditor) view returns(uint128 amount, uint56 payments, uint64 paidAt)
func (vault *Vault) TryPackDebtOf(creditor common.Address) ([]byte, error) {
	return vault.abi.Pack("debtOf", creditor)
}

// DebtOfOutput serves as a container for the return parameters of contract
// method DebtOf.
type DebtOfOutput struct {
	Amount   *big.Int
	Payments *big.Int
	PaidAt   uint64
}

// UnpackDebtOf is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd283e75f.
//
// Solidity: function debtOf(address creditor) view returns(uint128 amount, uint56 payments, uint64 paidAt)
func (vault *Vault) UnpackDebtOf(data []byte) (DebtOfOutput, error) {
	out, err := vault.abi.Unpack("debtOf", data)
	outstruct := new(DebtOfOutput)
	if err != nil {
		return *outstruct, err
	}
	outstruct.Amount = abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	outstruct.Payments = abi.ConvertType(out[1], new(big.Int)).(*big.Int)
	outstruct.PaidAt = *abi.ConvertType(out[2], new(uint64)).(*uint64)
	return *outstruct, nil
}

// PackDebtPayments is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf9a184ca.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function debtPayments() view returns(uint256)
func (vault *Vault) PackDebtPayments() []byte {
	enc, err := vault.abi.Pack("debtPayments")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDebtPayments is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf9a184ca.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function debtPayments() view returns(uint256)
func (vault *Vault) TryPackDebtPayments() ([]byte, error) {
	return vault.abi.Pack("debtPayments")
}

// UnpackDebtPayments is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf9a184ca.
//
// Solidity: function debtPayments() view returns(uint256)
func (vault *Vault) UnpackDebtPayments(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("debtPayments", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackDeliver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07ab54c1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function deliver(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs) returns()
func (vault *Vault) PackDeliver(attestations []IInboxAttestation, runs [3]IInboxRun) []byte {
	enc, err := vault.abi.Pack("deliver", attestations, runs)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDeliver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x07ab54c1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function deliver(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs) returns()
func (vault *Vault) TryPackDeliver(attestations []IInboxAttestation, runs [3]IInboxRun) ([]byte, error) {
	return vault.abi.Pack("deliver", attestations, runs)
}

// PackDeliverPart is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc49bb328.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function deliverPart(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs, uint32 limit) returns()
func (vault *Vault) PackDeliverPart(attestations []IInboxAttestation, runs [3]IInboxRun, limit uint32) []byte {
	enc, err := vault.abi.Pack("deliverPart", attestations, runs, limit)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDeliverPart is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc49bb328.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function deliverPart(((uint64,bytes32)[3],bytes)[] attestations, (uint8,bytes)[3] runs, uint32 limit) returns()
func (vault *Vault) TryPackDeliverPart(attestations []IInboxAttestation, runs [3]IInboxRun, limit uint32) ([]byte, error) {
	return vault.abi.Pack("deliverPart", attestations, runs, limit)
}

// PackDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3db078aa.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function deposit((address,uint256,uint32,bytes32) order) payable returns()
func (vault *Vault) PackDeposit(order IVaultDeposit) []byte {
	enc, err := vault.abi.Pack("deposit", order)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDeposit is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x3db078aa.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function deposit((address,uint256,uint32,bytes32) order) payable returns()
func (vault *Vault) TryPackDeposit(order IVaultDeposit) ([]byte, error) {
	return vault.abi.Pack("deposit", order)
}

// PackDepositDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf1ff6140.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function depositDigest((address,uint256,uint32,bytes32) order, (address,uint256,bytes32,bytes) authorization) view returns(bytes32)
func (vault *Vault) PackDepositDigest(order IVaultDeposit, authorization Authorization) []byte {
	enc, err := vault.abi.Pack("depositDigest", order, authorization)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDepositDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xf1ff6140.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function depositDigest((address,uint256,uint32,bytes32) order, (address,uint256,bytes32,bytes) authorization) view returns(bytes32)
func (vault *Vault) TryPackDepositDigest(order IVaultDeposit, authorization Authorization) ([]byte, error) {
	return vault.abi.Pack("depositDigest", order, authorization)
}

// UnpackDepositDigest is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xf1ff6140.
//
// Solidity: function depositDigest((address,uint256,uint32,bytes32) order, (address,uint256,bytes32,bytes) authorization) view returns(bytes32)
func (vault *Vault) UnpackDepositDigest(data []byte) ([32]byte, error) {
	out, err := vault.abi.Unpack("depositDigest", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackDepositFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbd124365.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function depositFor((address,uint256,uint32,bytes32) order, (address,uint256,bytes32,bytes) authorization, bytes tokenSignature) payable returns()
func (vault *Vault) PackDepositFor(order IVaultDeposit, authorization Authorization, tokenSignature []byte) []byte {
	enc, err := vault.abi.Pack("depositFor", order, authorization, tokenSignature)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDepositFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbd124365.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function depositFor((address,uint256,uint32,bytes32) order, (address,uint256,bytes32,bytes) authorization, bytes tokenSignature) payable returns()
func (vault *Vault) TryPackDepositFor(order IVaultDeposit, authorization Authorization, tokenSignature []byte) ([]byte, error) {
	return vault.abi.Pack("depositFor", order, authorization, tokenSignature)
}

// PackDepositMany is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7b429236.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function depositMany((address,uint256,uint32,bytes32)[] orders, bytes32 sequence) payable returns()
func (vault *Vault) PackDepositMany(orders []IVaultDeposit, sequence [32]byte) []byte {
	enc, err := vault.abi.Pack("depositMany", orders, sequence)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackDepositMany is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7b429236.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function depositMany((address,uint256,uint32,bytes32)[] orders, bytes32 sequence) payable returns()
func (vault *Vault) TryPackDepositMany(orders []IVaultDeposit, sequence [32]byte) ([]byte, error) {
	return vault.abi.Pack("depositMany", orders, sequence)
}

// PackEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x900cf0cf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function epoch() view returns(uint64)
func (vault *Vault) PackEpoch() []byte {
	enc, err := vault.abi.Pack("epoch")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackEpoch is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x900cf0cf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function epoch() view returns(uint64)
func (vault *Vault) TryPackEpoch() ([]byte, error) {
	return vault.abi.Pack("epoch")
}

// UnpackEpoch is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x900cf0cf.
//
// Solidity: function epoch() view returns(uint64)
func (vault *Vault) UnpackEpoch(data []byte) (uint64, error) {
	out, err := vault.abi.Unpack("epoch", data)
	if err != nil {
		return *new(uint64), err
	}
	out0 := *abi.ConvertType(out[0], new(uint64)).(*uint64)
	return out0, nil
}

// PackFeeFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xad6f49a3.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function feeFor(uint256 amount) view returns(uint256)
func (vault *Vault) PackFeeFor(amount *big.Int) []byte {
	enc, err := vault.abi.Pack("feeFor", amount)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackFeeFor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xad6f49a3.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function feeFor(uint256 amount) view returns(uint256)
func (vault *Vault) TryPackFeeFor(amount *big.Int) ([]byte, error) {
	return vault.abi.Pack("feeFor", amount)
}

// UnpackFeeFor is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xad6f49a3.
//
// Solidity: function feeFor(uint256 amount) view returns(uint256)
func (vault *Vault) UnpackFeeFor(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("feeFor", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackGovernance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5aa6e675.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function governance() view returns(address)
func (vault *Vault) PackGovernance() []byte {
	enc, err := vault.abi.Pack("governance")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackGovernance is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5aa6e675.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function governance() view returns(address)
func (vault *Vault) TryPackGovernance() ([]byte, error) {
	return vault.abi.Pack("governance")
}

// UnpackGovernance is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5aa6e675.
//
// Solidity: function governance() view returns(address)
func (vault *Vault) UnpackGovernance(data []byte) (common.Address, error) {
	out, err := vault.abi.Unpack("governance", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackHandOver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdf6acdf9.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function handOver(bytes endorsements) returns()
func (vault *Vault) PackHandOver(endorsements []byte) []byte {
	enc, err := vault.abi.Pack("handOver", endorsements)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackHandOver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdf6acdf9.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function handOver(bytes endorsements) returns()
func (vault *Vault) TryPackHandOver(endorsements []byte) ([]byte, error) {
	return vault.abi.Pack("handOver", endorsements)
}

// PackHandoverDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x223b4b0f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function handoverDigest() view returns(bytes32)
func (vault *Vault) PackHandoverDigest() []byte {
	enc, err := vault.abi.Pack("handoverDigest")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackHandoverDigest is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x223b4b0f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function handoverDigest() view returns(bytes32)
func (vault *Vault) TryPackHandoverDigest() ([]byte, error) {
	return vault.abi.Pack("handoverDigest")
}

// UnpackHandoverDigest is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x223b4b0f.
//
// Solidity: function handoverDigest() view returns(bytes32)
func (vault *Vault) UnpackHandoverDigest(data []byte) ([32]byte, error) {
	out, err := vault.abi.Unpack("handoverDigest", data)
	if err != nil {
		return *new([32]byte), err
	}
	out0 := *abi.ConvertType(out[0], new([32]byte)).(*[32]byte)
	return out0, nil
}

// PackHourlySpending is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x022c8cab.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function hourlySpending() view returns(uint256[25])
func (vault *Vault) PackHourlySpending() []byte {
	enc, err := vault.abi.Pack("hourlySpending")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackHourlySpending is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x022c8cab.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function hourlySpending() view returns(uint256[25])
func (vault *Vault) TryPackHourlySpending() ([]byte, error) {
	return vault.abi.Pack("hourlySpending")
}

// UnpackHourlySpending is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x022c8cab.
//
// Solidity: function hourlySpending() view returns(uint256[25])
func (vault *Vault) UnpackHourlySpending(data []byte) ([25]*big.Int, error) {
	out, err := vault.abi.Unpack("hourlySpending", data)
	if err != nil {
		return *new([25]*big.Int), err
	}
	out0 := *abi.ConvertType(out[0], new([25]*big.Int)).(*[25]*big.Int)
	return out0, nil
}

// PackLowerCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfd9ee279.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function lowerCaps((uint64,uint64,uint32) limits) returns()
func (vault *Vault) PackLowerCaps(limits CapLimits) []byte {
	enc, err := vault.abi.Pack("lowerCaps", limits)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackLowerCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfd9ee279.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function lowerCaps((uint64,uint64,uint32) limits) returns()
func (vault *Vault) TryPackLowerCaps(limits CapLimits) ([]byte, error) {
	return vault.abi.Pack("lowerCaps", limits)
}

// PackOutbox is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xce11e6ab.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function outbox() view returns((uint64,uint128,uint64,bytes32)[3])
func (vault *Vault) PackOutbox() []byte {
	enc, err := vault.abi.Pack("outbox")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackOutbox is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xce11e6ab.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function outbox() view returns((uint64,uint128,uint64,bytes32)[3])
func (vault *Vault) TryPackOutbox() ([]byte, error) {
	return vault.abi.Pack("outbox")
}

// UnpackOutbox is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xce11e6ab.
//
// Solidity: function outbox() view returns((uint64,uint128,uint64,bytes32)[3])
func (vault *Vault) UnpackOutbox(data []byte) ([3]Tally, error) {
	out, err := vault.abi.Unpack("outbox", data)
	if err != nil {
		return *new([3]Tally), err
	}
	out0 := *abi.ConvertType(out[0], new([3]Tally)).(*[3]Tally)
	return out0, nil
}

// PackOwed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdf18e047.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function owed(address creditor) view returns(uint256 amount)
func (vault *Vault) PackOwed(creditor common.Address) []byte {
	enc, err := vault.abi.Pack("owed", creditor)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackOwed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xdf18e047.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function owed(address creditor) view returns(uint256 amount)
func (vault *Vault) TryPackOwed(creditor common.Address) ([]byte, error) {
	return vault.abi.Pack("owed", creditor)
}

// UnpackOwed is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xdf18e047.
//
// Solidity: function owed(address creditor) view returns(uint256 amount)
func (vault *Vault) UnpackOwed(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("owed", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pause() returns()
func (vault *Vault) PackPause() []byte {
	enc, err := vault.abi.Pack("pause")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPause is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8456cb59.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pause() returns()
func (vault *Vault) TryPackPause() ([]byte, error) {
	return vault.abi.Pack("pause")
}

// PackPauseUnlessResumed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6e40a5ac.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function pauseUnlessResumed(uint64 resumedAt) returns()
func (vault *Vault) PackPauseUnlessResumed(resumedAt uint64) []byte {
	enc, err := vault.abi.Pack("pauseUnlessResumed", resumedAt)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPauseUnlessResumed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6e40a5ac.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function pauseUnlessResumed(uint64 resumedAt) returns()
func (vault *Vault) TryPackPauseUnlessResumed(resumedAt uint64) ([]byte, error) {
	return vault.abi.Pack("pauseUnlessResumed", resumedAt)
}

// PackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function paused() view returns(bool)
func (vault *Vault) PackPaused() []byte {
	enc, err := vault.abi.Pack("paused")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPaused is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x5c975abb.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function paused() view returns(bool)
func (vault *Vault) TryPackPaused() ([]byte, error) {
	return vault.abi.Pack("paused")
}

// UnpackPaused is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x5c975abb.
//
// Solidity: function paused() view returns(bool)
func (vault *Vault) UnpackPaused(data []byte) (bool, error) {
	out, err := vault.abi.Unpack("paused", data)
	if err != nil {
		return *new(bool), err
	}
	out0 := *abi.ConvertType(out[0], new(bool)).(*bool)
	return out0, nil
}

// PackPayDebt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbf7b69ee.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function payDebt(address creditor) returns()
func (vault *Vault) PackPayDebt(creditor common.Address) []byte {
	enc, err := vault.abi.Pack("payDebt", creditor)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPayDebt is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xbf7b69ee.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function payDebt(address creditor) returns()
func (vault *Vault) TryPackPayDebt(creditor common.Address) ([]byte, error) {
	return vault.abi.Pack("payDebt", creditor)
}

// PackPayoutRules is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc05c1bf7.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function payoutRules() view returns((uint32,bool))
func (vault *Vault) PackPayoutRules() []byte {
	enc, err := vault.abi.Pack("payoutRules")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPayoutRules is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xc05c1bf7.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function payoutRules() view returns((uint32,bool))
func (vault *Vault) TryPackPayoutRules() ([]byte, error) {
	return vault.abi.Pack("payoutRules")
}

// UnpackPayoutRules is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xc05c1bf7.
//
// Solidity: function payoutRules() view returns((uint32,bool))
func (vault *Vault) UnpackPayoutRules(data []byte) (IVaultPayoutRules, error) {
	out, err := vault.abi.Unpack("payoutRules", data)
	if err != nil {
		return *new(IVaultPayoutRules), err
	}
	out0 := *abi.ConvertType(out[0], new(IVaultPayoutRules)).(*IVaultPayoutRules)
	return out0, nil
}

// PackPhase is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb1c9fe6e.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function phase() view returns(uint8)
func (vault *Vault) PackPhase() []byte {
	enc, err := vault.abi.Pack("phase")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPhase is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb1c9fe6e.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function phase() view returns(uint8)
func (vault *Vault) TryPackPhase() ([]byte, error) {
	return vault.abi.Pack("phase")
}

// UnpackPhase is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb1c9fe6e.
//
// Solidity: function phase() view returns(uint8)
func (vault *Vault) UnpackPhase(data []byte) (uint8, error) {
	out, err := vault.abi.Unpack("phase", data)
	if err != nil {
		return *new(uint8), err
	}
	out0 := *abi.ConvertType(out[0], new(uint8)).(*uint8)
	return out0, nil
}

// PackPredecessor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb719d032.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function predecessor() view returns(address)
func (vault *Vault) PackPredecessor() []byte {
	enc, err := vault.abi.Pack("predecessor")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackPredecessor is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xb719d032.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function predecessor() view returns(address)
func (vault *Vault) TryPackPredecessor() ([]byte, error) {
	return vault.abi.Pack("predecessor")
}

// UnpackPredecessor is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xb719d032.
//
// Solidity: function predecessor() view returns(address)
func (vault *Vault) UnpackPredecessor(data []byte) (common.Address, error) {
	out, err := vault.abi.Unpack("predecessor", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackReferences is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6d8a3fd9.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function references() view returns(address)
func (vault *Vault) PackReferences() []byte {
	enc, err := vault.abi.Pack("references")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackReferences is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x6d8a3fd9.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function references() view returns(address)
func (vault *Vault) TryPackReferences() ([]byte, error) {
	return vault.abi.Pack("references")
}

// UnpackReferences is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x6d8a3fd9.
//
// Solidity: function references() view returns(address)
func (vault *Vault) UnpackReferences(data []byte) (common.Address, error) {
	out, err := vault.abi.Unpack("references", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRemote is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd598215b.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function remote() view returns(address)
func (vault *Vault) PackRemote() []byte {
	enc, err := vault.abi.Pack("remote")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRemote is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd598215b.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function remote() view returns(address)
func (vault *Vault) TryPackRemote() ([]byte, error) {
	return vault.abi.Pack("remote")
}

// UnpackRemote is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd598215b.
//
// Solidity: function remote() view returns(address)
func (vault *Vault) UnpackRemote(data []byte) (common.Address, error) {
	out, err := vault.abi.Unpack("remote", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRemoteChainId is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe9518196.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function remoteChainId() view returns(uint256)
func (vault *Vault) PackRemoteChainId() []byte {
	enc, err := vault.abi.Pack("remoteChainId")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRemoteChainId is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe9518196.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function remoteChainId() view returns(uint256)
func (vault *Vault) TryPackRemoteChainId() ([]byte, error) {
	return vault.abi.Pack("remoteChainId")
}

// UnpackRemoteChainId is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe9518196.
//
// Solidity: function remoteChainId() view returns(uint256)
func (vault *Vault) UnpackRemoteChainId(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("remoteChainId", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackRemoteToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd6c0b2c4.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function remoteToken() view returns(address)
func (vault *Vault) PackRemoteToken() []byte {
	enc, err := vault.abi.Pack("remoteToken")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRemoteToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd6c0b2c4.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function remoteToken() view returns(address)
func (vault *Vault) TryPackRemoteToken() ([]byte, error) {
	return vault.abi.Pack("remoteToken")
}

// UnpackRemoteToken is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xd6c0b2c4.
//
// Solidity: function remoteToken() view returns(address)
func (vault *Vault) UnpackRemoteToken(data []byte) (common.Address, error) {
	out, err := vault.abi.Unpack("remoteToken", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackRepair is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7d27e91d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function repair((uint64,bytes32[3],(uint64,bytes32)[3],uint128[3],(uint8,uint64,uint256)[],((uint64,bytes32)[3],uint64,(uint64,bytes32)[3])[2]) plan, (address,int256)[] forgedDebts, uint256 neededBacking) returns()
func (vault *Vault) PackRepair(plan IInboxRepair, forgedDebts []IVaultDebt, neededBacking *big.Int) []byte {
	enc, err := vault.abi.Pack("repair", plan, forgedDebts, neededBacking)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackRepair is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7d27e91d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function repair((uint64,bytes32[3],(uint64,bytes32)[3],uint128[3],(uint8,uint64,uint256)[],((uint64,bytes32)[3],uint64,(uint64,bytes32)[3])[2]) plan, (address,int256)[] forgedDebts, uint256 neededBacking) returns()
func (vault *Vault) TryPackRepair(plan IInboxRepair, forgedDebts []IVaultDebt, neededBacking *big.Int) ([]byte, error) {
	return vault.abi.Pack("repair", plan, forgedDebts, neededBacking)
}

// PackResume is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1cdefecf.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function resume(uint64 pauseId) returns()
func (vault *Vault) PackResume(pauseId uint64) []byte {
	enc, err := vault.abi.Pack("resume", pauseId)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackResume is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x1cdefecf.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function resume(uint64 pauseId) returns()
func (vault *Vault) TryPackResume(pauseId uint64) ([]byte, error) {
	return vault.abi.Pack("resume", pauseId)
}

// PackSetCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x63caf4e6.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setCaps((uint64,uint64,uint32) limits) returns()
func (vault *Vault) PackSetCaps(limits CapLimits) []byte {
	enc, err := vault.abi.Pack("setCaps", limits)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetCaps is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x63caf4e6.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setCaps((uint64,uint64,uint32) limits) returns()
func (vault *Vault) TryPackSetCaps(limits CapLimits) ([]byte, error) {
	return vault.abi.Pack("setCaps", limits)
}

// PackSetCheckpointSize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x93dea9a1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setCheckpointSize(uint32 size) returns()
func (vault *Vault) PackSetCheckpointSize(size uint32) []byte {
	enc, err := vault.abi.Pack("setCheckpointSize", size)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetCheckpointSize is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x93dea9a1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setCheckpointSize(uint32 size) returns()
func (vault *Vault) TryPackSetCheckpointSize(size uint32) ([]byte, error) {
	return vault.abi.Pack("setCheckpointSize", size)
}

// PackSetConfirmations is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x21b0344f.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setConfirmations(uint32[3] newConfirmations) returns()
func (vault *Vault) PackSetConfirmations(newConfirmations [3]uint32) []byte {
	enc, err := vault.abi.Pack("setConfirmations", newConfirmations)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetConfirmations is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x21b0344f.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setConfirmations(uint32[3] newConfirmations) returns()
func (vault *Vault) TryPackSetConfirmations(newConfirmations [3]uint32) ([]byte, error) {
	return vault.abi.Pack("setConfirmations", newConfirmations)
}

// PackSetPayoutRules is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x64e2ddf8.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setPayoutRules((uint32,bool) rules) returns()
func (vault *Vault) PackSetPayoutRules(rules IVaultPayoutRules) []byte {
	enc, err := vault.abi.Pack("setPayoutRules", rules)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetPayoutRules is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x64e2ddf8.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setPayoutRules((uint32,bool) rules) returns()
func (vault *Vault) TryPackSetPayoutRules(rules IVaultPayoutRules) ([]byte, error) {
	return vault.abi.Pack("setPayoutRules", rules)
}

// PackSetTerms is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8ba155d9.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function setTerms((uint48,uint64[3],address) newTerms) returns()
func (vault *Vault) PackSetTerms(newTerms Terms) []byte {
	enc, err := vault.abi.Pack("setTerms", newTerms)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSetTerms is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x8ba155d9.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function setTerms((uint48,uint64[3],address) newTerms) returns()
func (vault *Vault) TryPackSetTerms(newTerms Terms) ([]byte, error) {
	return vault.abi.Pack("setTerms", newTerms)
}

// PackStatus is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x200d2ed2.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function status() view returns((address,address,uint8,address,uint64,bool,(uint64,uint64,uint64),uint64,uint64,uint8,address[],uint48[3],(uint32[3],uint32[3],uint64),uint8,(uint48,uint64[3],address),(uint64,uint128,uint64,bytes32)[3],uint32,bool,(uint64,uint128,uint64,bytes32)[3],((uint64,uint64,uint32),uint64[3],uint64[3])))
func (vault *Vault) PackStatus() []byte {
	enc, err := vault.abi.Pack("status")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackStatus is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x200d2ed2.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function status() view returns((address,address,uint8,address,uint64,bool,(uint64,uint64,uint64),uint64,uint64,uint8,address[],uint48[3],(uint32[3],uint32[3],uint64),uint8,(uint48,uint64[3],address),(uint64,uint128,uint64,bytes32)[3],uint32,bool,(uint64,uint128,uint64,bytes32)[3],((uint64,uint64,uint32),uint64[3],uint64[3])))
func (vault *Vault) TryPackStatus() ([]byte, error) {
	return vault.abi.Pack("status")
}

// UnpackStatus is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x200d2ed2.
//
// Solidity: function status() view returns((address,address,uint8,address,uint64,bool,(uint64,uint64,uint64),uint64,uint64,uint8,address[],uint48[3],(uint32[3],uint32[3],uint64),uint8,(uint48,uint64[3],address),(uint64,uint128,uint64,bytes32)[3],uint32,bool,(uint64,uint128,uint64,bytes32)[3],((uint64,uint64,uint32),uint64[3],uint64[3])))
func (vault *Vault) UnpackStatus(data []byte) (IEndpointStatus, error) {
	out, err := vault.abi.Unpack("status", data)
	if err != nil {
		return *new(IEndpointStatus), err
	}
	out0 := *abi.ConvertType(out[0], new(IEndpointStatus)).(*IEndpointStatus)
	return out0, nil
}

// PackSweepFees is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd113b95c.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function sweepFees() returns()
func (vault *Vault) PackSweepFees() []byte {
	enc, err := vault.abi.Pack("sweepFees")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackSweepFees is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xd113b95c.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function sweepFees() returns()
func (vault *Vault) TryPackSweepFees() ([]byte, error) {
	return vault.abi.Pack("sweepFees")
}

// PackTakeOver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x006760e1.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function takeOver(uint256[25] hourlySpent, uint256 burstSpent) returns()
func (vault *Vault) PackTakeOver(hourlySpent [25]*big.Int, burstSpent *big.Int) []byte {
	enc, err := vault.abi.Pack("takeOver", hourlySpent, burstSpent)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTakeOver is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x006760e1.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function takeOver(uint256[25] hourlySpent, uint256 burstSpent) returns()
func (vault *Vault) TryPackTakeOver(hourlySpent [25]*big.Int, burstSpent *big.Int) ([]byte, error) {
	return vault.abi.Pack("takeOver", hourlySpent, burstSpent)
}

// PackToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfc0c546a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function token() view returns(address)
func (vault *Vault) PackToken() []byte {
	enc, err := vault.abi.Pack("token")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackToken is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xfc0c546a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function token() view returns(address)
func (vault *Vault) TryPackToken() ([]byte, error) {
	return vault.abi.Pack("token")
}

// UnpackToken is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xfc0c546a.
//
// Solidity: function token() view returns(address)
func (vault *Vault) UnpackToken(data []byte) (common.Address, error) {
	out, err := vault.abi.Unpack("token", data)
	if err != nil {
		return *new(common.Address), err
	}
	out0 := *abi.ConvertType(out[0], new(common.Address)).(*common.Address)
	return out0, nil
}

// PackTotalOwed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe7fa9f7d.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function totalOwed() view returns(uint256)
func (vault *Vault) PackTotalOwed() []byte {
	enc, err := vault.abi.Pack("totalOwed")
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackTotalOwed is the Go binding used to pack the parameters required for calling
// the contract method with ID 0xe7fa9f7d.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function totalOwed() view returns(uint256)
func (vault *Vault) TryPackTotalOwed() ([]byte, error) {
	return vault.abi.Pack("totalOwed")
}

// UnpackTotalOwed is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0xe7fa9f7d.
//
// Solidity: function totalOwed() view returns(uint256)
func (vault *Vault) UnpackTotalOwed(data []byte) (*big.Int, error) {
	out, err := vault.abi.Unpack("totalOwed", data)
	if err != nil {
		return new(big.Int), err
	}
	out0 := abi.ConvertType(out[0], new(big.Int)).(*big.Int)
	return out0, nil
}

// PackVoidWords is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7684e95a.  This method will panic if any
// invalid/nil inputs are passed.
//
// Solidity: function voidWords(uint8 lane, uint64 index, uint256 count) view returns(uint256[] words)
func (vault *Vault) PackVoidWords(lane uint8, index uint64, count *big.Int) []byte {
	enc, err := vault.abi.Pack("voidWords", lane, index, count)
	if err != nil {
		panic(err)
	}
	return enc
}

// TryPackVoidWords is the Go binding used to pack the parameters required for calling
// the contract method with ID 0x7684e95a.  This method will return an error
// if any inputs are invalid/nil.
//
// Solidity: function voidWords(uint8 lane, uint64 index, uint256 count) view returns(uint256[] words)
func (vault *Vault) TryPackVoidWords(lane uint8, index uint64, count *big.Int) ([]byte, error) {
	return vault.abi.Pack("voidWords", lane, index, count)
}

// UnpackVoidWords is the Go binding that unpacks the parameters returned
// from invoking the contract method with ID 0x7684e95a.
//
// Solidity: function voidWords(uint8 lane, uint64 index, uint256 count) view returns(uint256[] words)
func (vault *Vault) UnpackVoidWords(data []byte) ([]*big.Int, error) {
	out, err := vault.abi.Unpack("voidWords", data)
	if err != nil {
		return *new([]*big.Int), err
	}
	out0 := *abi.ConvertType(out[0], new([]*big.Int)).(*[]*big.Int)
	return out0, nil
}

// VaultCapsSet represents a CapsSet event raised by the Vault contract.
type VaultCapsSet struct {
	Limits CapLimits
	Raw    *types.Log // Blockchain specific contextual infos
}

const VaultCapsSetEventName = "CapsSet"

// ContractEventName returns the user-defined event name.
func (VaultCapsSet) ContractEventName() string {
	return VaultCapsSetEventName
}

// UnpackCapsSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event CapsSet((uint64,uint64,uint32) limits)
func (vault *Vault) UnpackCapsSetEvent(log *types.Log) (*VaultCapsSet, error) {
	event := "CapsSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultCapsSet)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultCheckpointSizeSet represents a CheckpointSizeSet event raised by the Vault contract.
type VaultCheckpointSizeSet struct {
	Size uint32
	Raw  *types.Log // Blockchain specific contextual infos
}

const VaultCheckpointSizeSetEventName = "CheckpointSizeSet"

// ContractEventName returns the user-defined event name.
func (VaultCheckpointSizeSet) ContractEventName() string {
	return VaultCheckpointSizeSetEventName
}

// UnpackCheckpointSizeSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event CheckpointSizeSet(uint32 size)
func (vault *Vault) UnpackCheckpointSizeSetEvent(log *types.Log) (*VaultCheckpointSizeSet, error) {
	event := "CheckpointSizeSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultCheckpointSizeSet)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultClosed represents a Closed event raised by the Vault contract.
type VaultClosed struct {
	Successor common.Address
	Raw       *types.Log // Blockchain specific contextual infos
}

const VaultClosedEventName = "Closed"

// ContractEventName returns the user-defined event name.
func (VaultClosed) ContractEventName() string {
	return VaultClosedEventName
}

// UnpackClosedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Closed(address indexed successor)
func (vault *Vault) UnpackClosedEvent(log *types.Log) (*VaultClosed, error) {
	event := "Closed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultClosed)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultConfirmationsSet represents a ConfirmationsSet event raised by the Vault contract.
type VaultConfirmationsSet struct {
	Confirmations [3]uint32
	Raw           *types.Log // Blockchain specific contextual infos
}

const VaultConfirmationsSetEventName = "ConfirmationsSet"

// ContractEventName returns the user-defined event name.
func (VaultConfirmationsSet) ContractEventName() string {
	return VaultConfirmationsSetEventName
}

// UnpackConfirmationsSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event ConfirmationsSet(uint32[3] confirmations)
func (vault *Vault) UnpackConfirmationsSetEvent(log *types.Log) (*VaultConfirmationsSet, error) {
	event := "ConfirmationsSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultConfirmationsSet)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultDebtPaid represents a DebtPaid event raised by the Vault contract.
type VaultDebtPaid struct {
	Creditor       common.Address
	Amount         *big.Int
	Remaining      *big.Int
	Payment        *big.Int
	PreviousPaidAt uint64
	Serial         *big.Int
	Raw            *types.Log // Blockchain specific contextual infos
}

const VaultDebtPaidEventName = "DebtPaid"

// ContractEventName returns the user-defined event name.
func (VaultDebtPaid) ContractEventName() string {
	return VaultDebtPaidEventName
}

// UnpackDebtPaidEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event DebtPaid(address indexed creditor, uint256 amount, uint128 remaining, uint56 indexed payment, uint64 previousPaidAt, uint256 indexed serial)
func (vault *Vault) UnpackDebtPaidEvent(log *types.Log) (*VaultDebtPaid, error) {
	event := "DebtPaid"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultDebtPaid)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultDebtVoided represents a DebtVoided event raised by the Vault contract.
type VaultDebtVoided struct {
	Creditor common.Address
	Amount   *big.Int
	Raw      *types.Log // Blockchain specific contextual infos
}

const VaultDebtVoidedEventName = "DebtVoided"

// ContractEventName returns the user-defined event name.
func (VaultDebtVoided) ContractEventName() string {
	return VaultDebtVoidedEventName
}

// UnpackDebtVoidedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event DebtVoided(address indexed creditor, int256 amount)
func (vault *Vault) UnpackDebtVoidedEvent(log *types.Log) (*VaultDebtVoided, error) {
	event := "DebtVoided"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultDebtVoided)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultDelivered represents a Delivered event raised by the Vault contract.
type VaultDelivered struct {
	Lane       uint8
	Chunk      uint64
	Previous   Tally
	Uncredited *big.Int
	Entries    []byte
	Raw        *types.Log // Blockchain specific contextual infos
}

const VaultDeliveredEventName = "Delivered"

// ContractEventName returns the user-defined event name.
func (VaultDelivered) ContractEventName() string {
	return VaultDeliveredEventName
}

// UnpackDeliveredEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Delivered(uint8 indexed lane, uint64 indexed chunk, (uint64,uint128,uint64,bytes32) previous, uint256 uncredited, bytes entries)
func (vault *Vault) UnpackDeliveredEvent(log *types.Log) (*VaultDelivered, error) {
	event := "Delivered"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultDelivered)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultHandedOver represents a HandedOver event raised by the Vault contract.
type VaultHandedOver struct {
	Successor common.Address
	Raw       *types.Log // Blockchain specific contextual infos
}

const VaultHandedOverEventName = "HandedOver"

// ContractEventName returns the user-defined event name.
func (VaultHandedOver) ContractEventName() string {
	return VaultHandedOverEventName
}

// UnpackHandedOverEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event HandedOver(address indexed successor)
func (vault *Vault) UnpackHandedOverEvent(log *types.Log) (*VaultHandedOver, error) {
	event := "HandedOver"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultHandedOver)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultParked represents a Parked event raised by the Vault contract.
type VaultParked struct {
	Lane     uint8
	Chunk    uint64
	Creditor common.Address
	Number   uint64
	Amount   *big.Int
	Raw      *types.Log // Blockchain specific contextual infos
}

const VaultParkedEventName = "Parked"

// ContractEventName returns the user-defined event name.
func (VaultParked) ContractEventName() string {
	return VaultParkedEventName
}

// UnpackParkedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Parked(uint8 indexed lane, uint64 indexed chunk, address indexed creditor, uint64 number, uint256 amount)
func (vault *Vault) UnpackParkedEvent(log *types.Log) (*VaultParked, error) {
	event := "Parked"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultParked)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultPaused represents a Paused event raised by the Vault contract.
type VaultPaused struct {
	By  common.Address
	Id  uint64
	Raw *types.Log // Blockchain specific contextual infos
}

const VaultPausedEventName = "Paused"

// ContractEventName returns the user-defined event name.
func (VaultPaused) ContractEventName() string {
	return VaultPausedEventName
}

// UnpackPausedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Paused(address indexed by, uint64 id)
func (vault *Vault) UnpackPausedEvent(log *types.Log) (*VaultPaused, error) {
	event := "Paused"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultPaused)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultPayoutRulesSet represents a PayoutRulesSet event raised by the Vault contract.
type VaultPayoutRulesSet struct {
	Rules IVaultPayoutRules
	Raw   *types.Log // Blockchain specific contextual infos
}

const VaultPayoutRulesSetEventName = "PayoutRulesSet"

// ContractEventName returns the user-defined event name.
func (VaultPayoutRulesSet) ContractEventName() string {
	return VaultPayoutRulesSetEventName
}

// UnpackPayoutRulesSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event PayoutRulesSet((uint32,bool) rules)
func (vault *Vault) UnpackPayoutRulesSetEvent(log *types.Log) (*VaultPayoutRulesSet, error) {
	event := "PayoutRulesSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultPayoutRulesSet)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultQueued represents a Queued event raised by the Vault contract.
type VaultQueued struct {
	Lane     uint8
	Chunk    uint64
	Sender   common.Address
	Previous Tally
	Records  []byte
	Raw      *types.Log // Blockchain specific contextual infos
}

const VaultQueuedEventName = "Queued"

// ContractEventName returns the user-defined event name.
func (VaultQueued) ContractEventName() string {
	return VaultQueuedEventName
}

// UnpackQueuedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Queued(uint8 indexed lane, uint64 indexed chunk, address indexed sender, (uint64,uint128,uint64,bytes32) previous, bytes records)
func (vault *Vault) UnpackQueuedEvent(log *types.Log) (*VaultQueued, error) {
	event := "Queued"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultQueued)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultRepaired represents a Repaired event raised by the Vault contract.
type VaultRepaired struct {
	Epoch            uint64
	Previous         [3]Tally
	PreviousRepairAt uint64
	Call             []byte
	Raw              *types.Log // Blockchain specific contextual infos
}

const VaultRepairedEventName = "Repaired"

// ContractEventName returns the user-defined event name.
func (VaultRepaired) ContractEventName() string {
	return VaultRepairedEventName
}

// UnpackRepairedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Repaired(uint64 indexed epoch, (uint64,uint128,uint64,bytes32)[3] previous, uint64 previousRepairAt, bytes call)
func (vault *Vault) UnpackRepairedEvent(log *types.Log) (*VaultRepaired, error) {
	event := "Repaired"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultRepaired)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultResumed represents a Resumed event raised by the Vault contract.
type VaultResumed struct {
	Previous IControlsPause
	Raw      *types.Log // Blockchain specific contextual infos
}

const VaultResumedEventName = "Resumed"

// ContractEventName returns the user-defined event name.
func (VaultResumed) ContractEventName() string {
	return VaultResumedEventName
}

// UnpackResumedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Resumed((uint64,uint64,uint64) previous)
func (vault *Vault) UnpackResumedEvent(log *types.Log) (*VaultResumed, error) {
	event := "Resumed"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultResumed)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultTermsSet represents a TermsSet event raised by the Vault contract.
type VaultTermsSet struct {
	Terms Terms
	Raw   *types.Log // Blockchain specific contextual infos
}

const VaultTermsSetEventName = "TermsSet"

// ContractEventName returns the user-defined event name.
func (VaultTermsSet) ContractEventName() string {
	return VaultTermsSetEventName
}

// UnpackTermsSetEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event TermsSet((uint48,uint64[3],address) terms)
func (vault *Vault) UnpackTermsSetEvent(log *types.Log) (*VaultTermsSet, error) {
	event := "TermsSet"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultTermsSet)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// VaultVoided represents a Voided event raised by the Vault contract.
type VaultVoided struct {
	Lane   uint8
	Chunk  uint64
	Number uint64
	Raw    *types.Log // Blockchain specific contextual infos
}

const VaultVoidedEventName = "Voided"

// ContractEventName returns the user-defined event name.
func (VaultVoided) ContractEventName() string {
	return VaultVoidedEventName
}

// UnpackVoidedEvent is the Go binding that unpacks the event data emitted
// by contract.
//
// Solidity: event Voided(uint8 indexed lane, uint64 indexed chunk, uint64 number)
func (vault *Vault) UnpackVoidedEvent(log *types.Log) (*VaultVoided, error) {
	event := "Voided"
	if len(log.Topics) == 0 {
		return nil, bind.ErrNoEventSignature
	}
	if log.Topics[0] != vault.abi.Events[event].ID {
		return nil, bind.ErrEventSignatureMismatch
	}
	out := new(VaultVoided)
	if len(log.Data) > 0 {
		if err := vault.abi.UnpackIntoInterface(out, event, log.Data); err != nil {
			return nil, err
		}
	}
	var indexed abi.Arguments
	for _, arg := range vault.abi.Events[event].Inputs {
		if arg.Indexed {
			indexed = append(indexed, arg)
		}
	}
	if err := abi.ParseTopics(out, indexed, log.Topics[1:]); err != nil {
		return nil, err
	}
	out.Raw = log
	return out, nil
}

// UnpackError attempts to decode the provided error data using user-defined
// error definitions.
func (vault *Vault) UnpackError(raw []byte) (any, error) {
	if bytes.Equal(raw[:4], vault.abi.Errors["AlreadyDeliveredInThisBlock"].ID.Bytes()[:4]) {
		return vault.UnpackAlreadyDeliveredInThisBlockError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["AmountOutOfRange"].ID.Bytes()[:4]) {
		return vault.UnpackAmountOutOfRangeError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BadConfirmations"].ID.Bytes()[:4]) {
		return vault.UnpackBadConfirmationsError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BadFeeRecipient"].ID.Bytes()[:4]) {
		return vault.UnpackBadFeeRecipientError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BadLaneLimits"].ID.Bytes()[:4]) {
		return vault.UnpackBadLaneLimitsError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BadRecipient"].ID.Bytes()[:4]) {
		return vault.UnpackBadRecipientError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BadRoute"].ID.Bytes()[:4]) {
		return vault.UnpackBadRouteError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BridgeNotPaused"].ID.Bytes()[:4]) {
		return vault.UnpackBridgeNotPausedError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["BridgePaused"].ID.Bytes()[:4]) {
		return vault.UnpackBridgePausedError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["CapTooLow"].ID.Bytes()[:4]) {
		return vault.UnpackCapTooLowError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["CapsSpent"].ID.Bytes()[:4]) {
		return vault.UnpackCapsSpentError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["ConfirmationsChangedRecently"].ID.Bytes()[:4]) {
		return vault.UnpackConfirmationsChangedRecentlyError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["EntryDoesNotFitLane"].ID.Bytes()[:4]) {
		return vault.UnpackEntryDoesNotFitLaneError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["FailedCall"].ID.Bytes()[:4]) {
		return vault.UnpackFailedCallError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["FalseBasis"].ID.Bytes()[:4]) {
		return vault.UnpackFalseBasisError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["HashMismatch"].ID.Bytes()[:4]) {
		return vault.UnpackHashMismatchError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["InsufficientBalance"].ID.Bytes()[:4]) {
		return vault.UnpackInsufficientBalanceError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["LaneLeftShort"].ID.Bytes()[:4]) {
		return vault.UnpackLaneLeftShortError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["LifetimeTooShort"].ID.Bytes()[:4]) {
		return vault.UnpackLifetimeTooShortError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["MalformedEntries"].ID.Bytes()[:4]) {
		return vault.UnpackMalformedEntriesError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["MissingEntries"].ID.Bytes()[:4]) {
		return vault.UnpackMissingEntriesError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NoAttestation"].ID.Bytes()[:4]) {
		return vault.UnpackNoAttestationError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NoTransfers"].ID.Bytes()[:4]) {
		return vault.UnpackNoTransfersError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NotASuccessor"].ID.Bytes()[:4]) {
		return vault.UnpackNotASuccessorError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NotAdmin"].ID.Bytes()[:4]) {
		return vault.UnpackNotAdminError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NotLower"].ID.Bytes()[:4]) {
		return vault.UnpackNotLowerError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NotMonitor"].ID.Bytes()[:4]) {
		return vault.UnpackNotMonitorError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NotPredecessor"].ID.Bytes()[:4]) {
		return vault.UnpackNotPredecessorError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NothingDelivered"].ID.Bytes()[:4]) {
		return vault.UnpackNothingDeliveredError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["NothingOwed"].ID.Bytes()[:4]) {
		return vault.UnpackNothingOwedError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["PayoutGasTooLow"].ID.Bytes()[:4]) {
		return vault.UnpackPayoutGasTooLowError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["ReentrancyGuardReentrantCall"].ID.Bytes()[:4]) {
		return vault.UnpackReentrancyGuardReentrantCallError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["ResumedSince"].ID.Bytes()[:4]) {
		return vault.UnpackResumedSinceError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["SafeCastOverflowedUintDowncast"].ID.Bytes()[:4]) {
		return vault.UnpackSafeCastOverflowedUintDowncastError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["SafeERC20FailedOperation"].ID.Bytes()[:4]) {
		return vault.UnpackSafeERC20FailedOperationError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["StalePlan"].ID.Bytes()[:4]) {
		return vault.UnpackStalePlanError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["TooLittleBacking"].ID.Bytes()[:4]) {
		return vault.UnpackTooLittleBackingError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["TooLittleGas"].ID.Bytes()[:4]) {
		return vault.UnpackTooLittleGasError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["VaultCannotPay"].ID.Bytes()[:4]) {
		return vault.UnpackVaultCannotPayError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["WrongAmountReceived"].ID.Bytes()[:4]) {
		return vault.UnpackWrongAmountReceivedError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["WrongFee"].ID.Bytes()[:4]) {
		return vault.UnpackWrongFeeError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["WrongPause"].ID.Bytes()[:4]) {
		return vault.UnpackWrongPauseError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["WrongPhase"].ID.Bytes()[:4]) {
		return vault.UnpackWrongPhaseError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["ZeroCheckpointSize"].ID.Bytes()[:4]) {
		return vault.UnpackZeroCheckpointSizeError(raw[4:])
	}
	if bytes.Equal(raw[:4], vault.abi.Errors["ZeroRefillTime"].ID.Bytes()[:4]) {
		return vault.UnpackZeroRefillTimeError(raw[4:])
	}
	return nil, errors.New("Unknown error")
}

// VaultAlreadyDeliveredInThisBlock represents a AlreadyDeliveredInThisBlock error raised by the Vault contract.
type VaultAlreadyDeliveredInThisBlock struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AlreadyDeliveredInThisBlock()
func VaultAlreadyDeliveredInThisBlockErrorID() common.Hash {
	return common.HexToHash("0x97ede04a4d7b35e1819e8f0cc7f045ec80e0ae2566026e053f3fbeb623b4a10e")
}

// UnpackAlreadyDeliveredInThisBlockError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AlreadyDeliveredInThisBlock()
func (vault *Vault) UnpackAlreadyDeliveredInThisBlockError(raw []byte) (*VaultAlreadyDeliveredInThisBlock, error) {
	out := new(VaultAlreadyDeliveredInThisBlock)
	if err := vault.abi.UnpackIntoInterface(out, "AlreadyDeliveredInThisBlock", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultAmountOutOfRange represents a AmountOutOfRange error raised by the Vault contract.
type VaultAmountOutOfRange struct {
	Amount  *big.Int
	Minimum *big.Int
	Maximum *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error AmountOutOfRange(uint256 amount, uint256 minimum, uint256 maximum)
func VaultAmountOutOfRangeErrorID() common.Hash {
	return common.HexToHash("0xa8cc372fe064e158aa6e1021e50973ef74d2485bf95091271d28522b14f411cb")
}

// UnpackAmountOutOfRangeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error AmountOutOfRange(uint256 amount, uint256 minimum, uint256 maximum)
func (vault *Vault) UnpackAmountOutOfRangeError(raw []byte) (*VaultAmountOutOfRange, error) {
	out := new(VaultAmountOutOfRange)
	if err := vault.abi.UnpackIntoInterface(out, "AmountOutOfRange", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBadConfirmations represents a BadConfirmations error raised by the Vault contract.
type VaultBadConfirmations struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadConfirmations()
func VaultBadConfirmationsErrorID() common.Hash {
	return common.HexToHash("0x409c8aace68daa6b20973301176f67112d4f3d44b59634b5ff955c798cc620bf")
}

// UnpackBadConfirmationsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadConfirmations()
func (vault *Vault) UnpackBadConfirmationsError(raw []byte) (*VaultBadConfirmations, error) {
	out := new(VaultBadConfirmations)
	if err := vault.abi.UnpackIntoInterface(out, "BadConfirmations", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBadFeeRecipient represents a BadFeeRecipient error raised by the Vault contract.
type VaultBadFeeRecipient struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadFeeRecipient()
func VaultBadFeeRecipientErrorID() common.Hash {
	return common.HexToHash("0x96fbf843f1a2ff2f8ab0fae5dbf8a9f8171055160bc1b4aa6bf580eb3bd66934")
}

// UnpackBadFeeRecipientError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadFeeRecipient()
func (vault *Vault) UnpackBadFeeRecipientError(raw []byte) (*VaultBadFeeRecipient, error) {
	out := new(VaultBadFeeRecipient)
	if err := vault.abi.UnpackIntoInterface(out, "BadFeeRecipient", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBadLaneLimits represents a BadLaneLimits error raised by the Vault contract.
type VaultBadLaneLimits struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadLaneLimits()
func VaultBadLaneLimitsErrorID() common.Hash {
	return common.HexToHash("0x265d3561e30015e9d0a55c7db95289539d193d3422b45619f64ae1e37b32c1cc")
}

// UnpackBadLaneLimitsError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadLaneLimits()
func (vault *Vault) UnpackBadLaneLimitsError(raw []byte) (*VaultBadLaneLimits, error) {
	out := new(VaultBadLaneLimits)
	if err := vault.abi.UnpackIntoInterface(out, "BadLaneLimits", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBadRecipient represents a BadRecipient error raised by the Vault contract.
type VaultBadRecipient struct {
	Recipient common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadRecipient(address recipient)
func VaultBadRecipientErrorID() common.Hash {
	return common.HexToHash("0xf66e904851b37b80accff44adee209ff00dc29eeb445bb1edb327e45cf1f9315")
}

// UnpackBadRecipientError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadRecipient(address recipient)
func (vault *Vault) UnpackBadRecipientError(raw []byte) (*VaultBadRecipient, error) {
	out := new(VaultBadRecipient)
	if err := vault.abi.UnpackIntoInterface(out, "BadRecipient", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBadRoute represents a BadRoute error raised by the Vault contract.
type VaultBadRoute struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BadRoute()
func VaultBadRouteErrorID() common.Hash {
	return common.HexToHash("0xc4c321d1b7eff1a5ecccbce5d9575efbe9350780bfd6b77fecc531ef33de1cc4")
}

// UnpackBadRouteError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BadRoute()
func (vault *Vault) UnpackBadRouteError(raw []byte) (*VaultBadRoute, error) {
	out := new(VaultBadRoute)
	if err := vault.abi.UnpackIntoInterface(out, "BadRoute", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBridgeNotPaused represents a BridgeNotPaused error raised by the Vault contract.
type VaultBridgeNotPaused struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BridgeNotPaused()
func VaultBridgeNotPausedErrorID() common.Hash {
	return common.HexToHash("0x733169a23e3351fb2f4906c76eeea36a98063ad44179539d06e177f8ac17bbd6")
}

// UnpackBridgeNotPausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BridgeNotPaused()
func (vault *Vault) UnpackBridgeNotPausedError(raw []byte) (*VaultBridgeNotPaused, error) {
	out := new(VaultBridgeNotPaused)
	if err := vault.abi.UnpackIntoInterface(out, "BridgeNotPaused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultBridgePaused represents a BridgePaused error raised by the Vault contract.
type VaultBridgePaused struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error BridgePaused()
func VaultBridgePausedErrorID() common.Hash {
	return common.HexToHash("0xa792dfa3fb24493cee8b0e7ac02691be17dc3a12379ad382ad5d670c97361673")
}

// UnpackBridgePausedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error BridgePaused()
func (vault *Vault) UnpackBridgePausedError(raw []byte) (*VaultBridgePaused, error) {
	out := new(VaultBridgePaused)
	if err := vault.abi.UnpackIntoInterface(out, "BridgePaused", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultCapTooLow represents a CapTooLow error raised by the Vault contract.
type VaultCapTooLow struct {
	Cap *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error CapTooLow(uint256 cap)
func VaultCapTooLowErrorID() common.Hash {
	return common.HexToHash("0x09e74dbb46475514ba1ae00cd765b110b23291d885875d4ce589d75be042353b")
}

// UnpackCapTooLowError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error CapTooLow(uint256 cap)
func (vault *Vault) UnpackCapTooLowError(raw []byte) (*VaultCapTooLow, error) {
	out := new(VaultCapTooLow)
	if err := vault.abi.UnpackIntoInterface(out, "CapTooLow", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultCapsSpent represents a CapsSpent error raised by the Vault contract.
type VaultCapsSpent struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error CapsSpent()
func VaultCapsSpentErrorID() common.Hash {
	return common.HexToHash("0xf5989fd8699b37fc8f975461ef6e218ba1ad71028c46d8f2ba5463db0e0baea3")
}

// UnpackCapsSpentError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error CapsSpent()
func (vault *Vault) UnpackCapsSpentError(raw []byte) (*VaultCapsSpent, error) {
	out := new(VaultCapsSpent)
	if err := vault.abi.UnpackIntoInterface(out, "CapsSpent", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultConfirmationsChangedRecently represents a ConfirmationsChangedRecently error raised by the Vault contract.
type VaultConfirmationsChangedRecently struct {
	ChangedAt uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ConfirmationsChangedRecently(uint64 changedAt)
func VaultConfirmationsChangedRecentlyErrorID() common.Hash {
	return common.HexToHash("0x8afe81c8deb47e3056e71bc858512bee57564a35dd585193e693a781b6fafe50")
}

// UnpackConfirmationsChangedRecentlyError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ConfirmationsChangedRecently(uint64 changedAt)
func (vault *Vault) UnpackConfirmationsChangedRecentlyError(raw []byte) (*VaultConfirmationsChangedRecently, error) {
	out := new(VaultConfirmationsChangedRecently)
	if err := vault.abi.UnpackIntoInterface(out, "ConfirmationsChangedRecently", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultEntryDoesNotFitLane represents a EntryDoesNotFitLane error raised by the Vault contract.
type VaultEntryDoesNotFitLane struct {
	Lane   uint8
	Number uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error EntryDoesNotFitLane(uint8 lane, uint64 number)
func VaultEntryDoesNotFitLaneErrorID() common.Hash {
	return common.HexToHash("0xf3ba5d3632fc2e1da900403e0ba902ee5e49aa6efa8262655d4ac60efc58d6b5")
}

// UnpackEntryDoesNotFitLaneError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error EntryDoesNotFitLane(uint8 lane, uint64 number)
func (vault *Vault) UnpackEntryDoesNotFitLaneError(raw []byte) (*VaultEntryDoesNotFitLane, error) {
	out := new(VaultEntryDoesNotFitLane)
	if err := vault.abi.UnpackIntoInterface(out, "EntryDoesNotFitLane", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultFailedCall represents a FailedCall error raised by the Vault contract.
type VaultFailedCall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error FailedCall()
func VaultFailedCallErrorID() common.Hash {
	return common.HexToHash("0xd6bda27508c0fb6d8a39b4b122878dab26f731a7d4e4abe711dd3731899052a4")
}

// UnpackFailedCallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error FailedCall()
func (vault *Vault) UnpackFailedCallError(raw []byte) (*VaultFailedCall, error) {
	out := new(VaultFailedCall)
	if err := vault.abi.UnpackIntoInterface(out, "FailedCall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultFalseBasis represents a FalseBasis error raised by the Vault contract.
type VaultFalseBasis struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error FalseBasis()
func VaultFalseBasisErrorID() common.Hash {
	return common.HexToHash("0x2479ea14512296832a9049203d48e912a23f596a2060a168043f411a2797687d")
}

// UnpackFalseBasisError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error FalseBasis()
func (vault *Vault) UnpackFalseBasisError(raw []byte) (*VaultFalseBasis, error) {
	out := new(VaultFalseBasis)
	if err := vault.abi.UnpackIntoInterface(out, "FalseBasis", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultHashMismatch represents a HashMismatch error raised by the Vault contract.
type VaultHashMismatch struct {
	Lane uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error HashMismatch(uint8 lane)
func VaultHashMismatchErrorID() common.Hash {
	return common.HexToHash("0xea3e1b1b94cd8cafee2d4df3d0f7c97cf9c166d0c098bd4989c2c23920163d6b")
}

// UnpackHashMismatchError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error HashMismatch(uint8 lane)
func (vault *Vault) UnpackHashMismatchError(raw []byte) (*VaultHashMismatch, error) {
	out := new(VaultHashMismatch)
	if err := vault.abi.UnpackIntoInterface(out, "HashMismatch", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultInsufficientBalance represents a InsufficientBalance error raised by the Vault contract.
type VaultInsufficientBalance struct {
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func VaultInsufficientBalanceErrorID() common.Hash {
	return common.HexToHash("0xcf4791818fba6e019216eb4864093b4947f674afada5d305e57d598b641dad1d")
}

// UnpackInsufficientBalanceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error InsufficientBalance(uint256 balance, uint256 needed)
func (vault *Vault) UnpackInsufficientBalanceError(raw []byte) (*VaultInsufficientBalance, error) {
	out := new(VaultInsufficientBalance)
	if err := vault.abi.UnpackIntoInterface(out, "InsufficientBalance", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultLaneLeftShort represents a LaneLeftShort error raised by the Vault contract.
type VaultLaneLeftShort struct {
	Lane       uint8
	Cursor     uint64
	Checkpoint uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error LaneLeftShort(uint8 lane, uint64 cursor, uint64 checkpoint)
func VaultLaneLeftShortErrorID() common.Hash {
	return common.HexToHash("0x9c5597937e8fd68d49942fe7e4a010160355da30371c0505f25f5b2c7d29745f")
}

// UnpackLaneLeftShortError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error LaneLeftShort(uint8 lane, uint64 cursor, uint64 checkpoint)
func (vault *Vault) UnpackLaneLeftShortError(raw []byte) (*VaultLaneLeftShort, error) {
	out := new(VaultLaneLeftShort)
	if err := vault.abi.UnpackIntoInterface(out, "LaneLeftShort", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultLifetimeTooShort represents a LifetimeTooShort error raised by the Vault contract.
type VaultLifetimeTooShort struct {
	Lifetime uint32
	Minimum  uint32
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error LifetimeTooShort(uint32 lifetime, uint32 minimum)
func VaultLifetimeTooShortErrorID() common.Hash {
	return common.HexToHash("0x85884ce318447586d0da0c5380f758f190af69d3b2f02280c36a3f76990a9578")
}

// UnpackLifetimeTooShortError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error LifetimeTooShort(uint32 lifetime, uint32 minimum)
func (vault *Vault) UnpackLifetimeTooShortError(raw []byte) (*VaultLifetimeTooShort, error) {
	out := new(VaultLifetimeTooShort)
	if err := vault.abi.UnpackIntoInterface(out, "LifetimeTooShort", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultMalformedEntries represents a MalformedEntries error raised by the Vault contract.
type VaultMalformedEntries struct {
	Lane   uint8
	Length *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error MalformedEntries(uint8 lane, uint256 length)
func VaultMalformedEntriesErrorID() common.Hash {
	return common.HexToHash("0x06cdc697308c2ca0ae40905cd7c0cf1d788b498ccb50291e1ed8f1486141dc95")
}

// UnpackMalformedEntriesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error MalformedEntries(uint8 lane, uint256 length)
func (vault *Vault) UnpackMalformedEntriesError(raw []byte) (*VaultMalformedEntries, error) {
	out := new(VaultMalformedEntries)
	if err := vault.abi.UnpackIntoInterface(out, "MalformedEntries", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultMissingEntries represents a MissingEntries error raised by the Vault contract.
type VaultMissingEntries struct {
	Lane   uint8
	Cursor uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error MissingEntries(uint8 lane, uint64 cursor)
func VaultMissingEntriesErrorID() common.Hash {
	return common.HexToHash("0x60507aea813e8ee190527da394d2b1c06400089e60be1fd886b4ae7bf65a870d")
}

// UnpackMissingEntriesError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error MissingEntries(uint8 lane, uint64 cursor)
func (vault *Vault) UnpackMissingEntriesError(raw []byte) (*VaultMissingEntries, error) {
	out := new(VaultMissingEntries)
	if err := vault.abi.UnpackIntoInterface(out, "MissingEntries", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNoAttestation represents a NoAttestation error raised by the Vault contract.
type VaultNoAttestation struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NoAttestation()
func VaultNoAttestationErrorID() common.Hash {
	return common.HexToHash("0x4c3218eabfdb1c461133c102fe4dd7a1075c8f3e7a650e812540b50d001fe9af")
}

// UnpackNoAttestationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NoAttestation()
func (vault *Vault) UnpackNoAttestationError(raw []byte) (*VaultNoAttestation, error) {
	out := new(VaultNoAttestation)
	if err := vault.abi.UnpackIntoInterface(out, "NoAttestation", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNoTransfers represents a NoTransfers error raised by the Vault contract.
type VaultNoTransfers struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NoTransfers()
func VaultNoTransfersErrorID() common.Hash {
	return common.HexToHash("0xade576c50ff003dda99aafc7a42505cfef37c25c8bdac7538037b99eaeb141ac")
}

// UnpackNoTransfersError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NoTransfers()
func (vault *Vault) UnpackNoTransfersError(raw []byte) (*VaultNoTransfers, error) {
	out := new(VaultNoTransfers)
	if err := vault.abi.UnpackIntoInterface(out, "NoTransfers", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNotASuccessor represents a NotASuccessor error raised by the Vault contract.
type VaultNotASuccessor struct {
	Candidate common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotASuccessor(address candidate)
func VaultNotASuccessorErrorID() common.Hash {
	return common.HexToHash("0x14c2cbd54db957adf4817a6d84de53dfffe82768f17144f0d56a47794c145cac")
}

// UnpackNotASuccessorError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotASuccessor(address candidate)
func (vault *Vault) UnpackNotASuccessorError(raw []byte) (*VaultNotASuccessor, error) {
	out := new(VaultNotASuccessor)
	if err := vault.abi.UnpackIntoInterface(out, "NotASuccessor", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNotAdmin represents a NotAdmin error raised by the Vault contract.
type VaultNotAdmin struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotAdmin(address caller)
func VaultNotAdminErrorID() common.Hash {
	return common.HexToHash("0x17a8424239494df835a470bd5e48f10a94b5febfef662a1917fe31decebbedeb")
}

// UnpackNotAdminError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotAdmin(address caller)
func (vault *Vault) UnpackNotAdminError(raw []byte) (*VaultNotAdmin, error) {
	out := new(VaultNotAdmin)
	if err := vault.abi.UnpackIntoInterface(out, "NotAdmin", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNotLower represents a NotLower error raised by the Vault contract.
type VaultNotLower struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotLower()
func VaultNotLowerErrorID() common.Hash {
	return common.HexToHash("0xefadffe65ab7668d0de6e17a0398f327cafd95559ebfb9f56e1f27cc60cd0271")
}

// UnpackNotLowerError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotLower()
func (vault *Vault) UnpackNotLowerError(raw []byte) (*VaultNotLower, error) {
	out := new(VaultNotLower)
	if err := vault.abi.UnpackIntoInterface(out, "NotLower", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNotMonitor represents a NotMonitor error raised by the Vault contract.
type VaultNotMonitor struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotMonitor(address caller)
func VaultNotMonitorErrorID() common.Hash {
	return common.HexToHash("0x022cdd0e1eba3207256401dddc058da6ba729e5b14740857762c3304df564a80")
}

// UnpackNotMonitorError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotMonitor(address caller)
func (vault *Vault) UnpackNotMonitorError(raw []byte) (*VaultNotMonitor, error) {
	out := new(VaultNotMonitor)
	if err := vault.abi.UnpackIntoInterface(out, "NotMonitor", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNotPredecessor represents a NotPredecessor error raised by the Vault contract.
type VaultNotPredecessor struct {
	Caller common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NotPredecessor(address caller)
func VaultNotPredecessorErrorID() common.Hash {
	return common.HexToHash("0xff0418ed3c0728d8328046006d8d20be276619d9d96897563ea5a99bfb16e5ba")
}

// UnpackNotPredecessorError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NotPredecessor(address caller)
func (vault *Vault) UnpackNotPredecessorError(raw []byte) (*VaultNotPredecessor, error) {
	out := new(VaultNotPredecessor)
	if err := vault.abi.UnpackIntoInterface(out, "NotPredecessor", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNothingDelivered represents a NothingDelivered error raised by the Vault contract.
type VaultNothingDelivered struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NothingDelivered()
func VaultNothingDeliveredErrorID() common.Hash {
	return common.HexToHash("0xf2ce93c5a637974441c9babef6cd12bef89b0af34eec0804aa9ea6708dada653")
}

// UnpackNothingDeliveredError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NothingDelivered()
func (vault *Vault) UnpackNothingDeliveredError(raw []byte) (*VaultNothingDelivered, error) {
	out := new(VaultNothingDelivered)
	if err := vault.abi.UnpackIntoInterface(out, "NothingDelivered", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultNothingOwed represents a NothingOwed error raised by the Vault contract.
type VaultNothingOwed struct {
	Creditor common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error NothingOwed(address creditor)
func VaultNothingOwedErrorID() common.Hash {
	return common.HexToHash("0x751b0fdaa408a0c7537afaf0af96a92598192bff093a0ad0f684a7c83bc223c9")
}

// UnpackNothingOwedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error NothingOwed(address creditor)
func (vault *Vault) UnpackNothingOwedError(raw []byte) (*VaultNothingOwed, error) {
	out := new(VaultNothingOwed)
	if err := vault.abi.UnpackIntoInterface(out, "NothingOwed", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultPayoutGasTooLow represents a PayoutGasTooLow error raised by the Vault contract.
type VaultPayoutGasTooLow struct {
	Minimum uint32
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error PayoutGasTooLow(uint32 minimum)
func VaultPayoutGasTooLowErrorID() common.Hash {
	return common.HexToHash("0xffda6b46d7c9a5106c82f3368ba548f92963b1914f5d2b003489f6cb126fef42")
}

// UnpackPayoutGasTooLowError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error PayoutGasTooLow(uint32 minimum)
func (vault *Vault) UnpackPayoutGasTooLowError(raw []byte) (*VaultPayoutGasTooLow, error) {
	out := new(VaultPayoutGasTooLow)
	if err := vault.abi.UnpackIntoInterface(out, "PayoutGasTooLow", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultReentrancyGuardReentrantCall represents a ReentrancyGuardReentrantCall error raised by the Vault contract.
type VaultReentrancyGuardReentrantCall struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ReentrancyGuardReentrantCall()
func VaultReentrancyGuardReentrantCallErrorID() common.Hash {
	return common.HexToHash("0x3ee5aeb571de7fc460830b4d0017439a1ca56fb0bc39062227ade4fe4a24c1ca")
}

// UnpackReentrancyGuardReentrantCallError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ReentrancyGuardReentrantCall()
func (vault *Vault) UnpackReentrancyGuardReentrantCallError(raw []byte) (*VaultReentrancyGuardReentrantCall, error) {
	out := new(VaultReentrancyGuardReentrantCall)
	if err := vault.abi.UnpackIntoInterface(out, "ReentrancyGuardReentrantCall", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultResumedSince represents a ResumedSince error raised by the Vault contract.
type VaultResumedSince struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ResumedSince()
func VaultResumedSinceErrorID() common.Hash {
	return common.HexToHash("0xd974b5ebc98f72fe8153390222564d1015655aca1c3bf9c986b4c7c687b565bb")
}

// UnpackResumedSinceError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ResumedSince()
func (vault *Vault) UnpackResumedSinceError(raw []byte) (*VaultResumedSince, error) {
	out := new(VaultResumedSince)
	if err := vault.abi.UnpackIntoInterface(out, "ResumedSince", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultSafeCastOverflowedUintDowncast represents a SafeCastOverflowedUintDowncast error raised by the Vault contract.
type VaultSafeCastOverflowedUintDowncast struct {
	Bits  uint8
	Value *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func VaultSafeCastOverflowedUintDowncastErrorID() common.Hash {
	return common.HexToHash("0x6dfcc6503a32754ce7a89698e18201fc5294fd4aad43edefee786f88423b1a12")
}

// UnpackSafeCastOverflowedUintDowncastError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeCastOverflowedUintDowncast(uint8 bits, uint256 value)
func (vault *Vault) UnpackSafeCastOverflowedUintDowncastError(raw []byte) (*VaultSafeCastOverflowedUintDowncast, error) {
	out := new(VaultSafeCastOverflowedUintDowncast)
	if err := vault.abi.UnpackIntoInterface(out, "SafeCastOverflowedUintDowncast", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultSafeERC20FailedOperation represents a SafeERC20FailedOperation error raised by the Vault contract.
type VaultSafeERC20FailedOperation struct {
	Token common.Address
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error SafeERC20FailedOperation(address token)
func VaultSafeERC20FailedOperationErrorID() common.Hash {
	return common.HexToHash("0x5274afe73c98b4749fc91ffae6b7b574e7842cb2144a159e9377a5f20b32edf9")
}

// UnpackSafeERC20FailedOperationError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error SafeERC20FailedOperation(address token)
func (vault *Vault) UnpackSafeERC20FailedOperationError(raw []byte) (*VaultSafeERC20FailedOperation, error) {
	out := new(VaultSafeERC20FailedOperation)
	if err := vault.abi.UnpackIntoInterface(out, "SafeERC20FailedOperation", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultStalePlan represents a StalePlan error raised by the Vault contract.
type VaultStalePlan struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error StalePlan()
func VaultStalePlanErrorID() common.Hash {
	return common.HexToHash("0x0f5bec00c5cc4b21a22e9fdf3b4ee347668612cc4648c89fc2df7c4d50df51ad")
}

// UnpackStalePlanError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error StalePlan()
func (vault *Vault) UnpackStalePlanError(raw []byte) (*VaultStalePlan, error) {
	out := new(VaultStalePlan)
	if err := vault.abi.UnpackIntoInterface(out, "StalePlan", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultTooLittleBacking represents a TooLittleBacking error raised by the Vault contract.
type VaultTooLittleBacking struct {
	Balance *big.Int
	Needed  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error TooLittleBacking(uint256 balance, uint256 needed)
func VaultTooLittleBackingErrorID() common.Hash {
	return common.HexToHash("0xf86ca7637f9bf1654fe6f940888d96bd50d6259f0cae437c9d55737b1b565bfe")
}

// UnpackTooLittleBackingError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error TooLittleBacking(uint256 balance, uint256 needed)
func (vault *Vault) UnpackTooLittleBackingError(raw []byte) (*VaultTooLittleBacking, error) {
	out := new(VaultTooLittleBacking)
	if err := vault.abi.UnpackIntoInterface(out, "TooLittleBacking", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultTooLittleGas represents a TooLittleGas error raised by the Vault contract.
type VaultTooLittleGas struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error TooLittleGas()
func VaultTooLittleGasErrorID() common.Hash {
	return common.HexToHash("0x5dd42bb600374752ec882c5cc10522a55f1659aecd3d4b7f69bda1d572e0426a")
}

// UnpackTooLittleGasError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error TooLittleGas()
func (vault *Vault) UnpackTooLittleGasError(raw []byte) (*VaultTooLittleGas, error) {
	out := new(VaultTooLittleGas)
	if err := vault.abi.UnpackIntoInterface(out, "TooLittleGas", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultVaultCannotPay represents a VaultCannotPay error raised by the Vault contract.
type VaultVaultCannotPay struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error VaultCannotPay()
func VaultVaultCannotPayErrorID() common.Hash {
	return common.HexToHash("0xe36dafc40c08e3237bb860354e092508acaf6dfd1b6b95d5b6fc717780203b84")
}

// UnpackVaultCannotPayError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error VaultCannotPay()
func (vault *Vault) UnpackVaultCannotPayError(raw []byte) (*VaultVaultCannotPay, error) {
	out := new(VaultVaultCannotPay)
	if err := vault.abi.UnpackIntoInterface(out, "VaultCannotPay", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultWrongAmountReceived represents a WrongAmountReceived error raised by the Vault contract.
type VaultWrongAmountReceived struct {
	Received *big.Int
	Asked    *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongAmountReceived(uint256 received, uint256 asked)
func VaultWrongAmountReceivedErrorID() common.Hash {
	return common.HexToHash("0x1ff641ae1e10906ee8d94b5401e1d335c0cd001d74f6a2f60dad0c489583b2b2")
}

// UnpackWrongAmountReceivedError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongAmountReceived(uint256 received, uint256 asked)
func (vault *Vault) UnpackWrongAmountReceivedError(raw []byte) (*VaultWrongAmountReceived, error) {
	out := new(VaultWrongAmountReceived)
	if err := vault.abi.UnpackIntoInterface(out, "WrongAmountReceived", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultWrongFee represents a WrongFee error raised by the Vault contract.
type VaultWrongFee struct {
	Paid *big.Int
	Due  *big.Int
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongFee(uint256 paid, uint256 due)
func VaultWrongFeeErrorID() common.Hash {
	return common.HexToHash("0x23b18f5f5e83b64f64fb1b28a90cb03c4f9ce8ceb2693b31fe14ebed9321256f")
}

// UnpackWrongFeeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongFee(uint256 paid, uint256 due)
func (vault *Vault) UnpackWrongFeeError(raw []byte) (*VaultWrongFee, error) {
	out := new(VaultWrongFee)
	if err := vault.abi.UnpackIntoInterface(out, "WrongFee", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultWrongPause represents a WrongPause error raised by the Vault contract.
type VaultWrongPause struct {
	Named  uint64
	Latest uint64
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongPause(uint64 named, uint64 latest)
func VaultWrongPauseErrorID() common.Hash {
	return common.HexToHash("0xe39ea23a46df01716a1b0906f6575e96c72b88e852933ff845a1a5d3be3d03a0")
}

// UnpackWrongPauseError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongPause(uint64 named, uint64 latest)
func (vault *Vault) UnpackWrongPauseError(raw []byte) (*VaultWrongPause, error) {
	out := new(VaultWrongPause)
	if err := vault.abi.UnpackIntoInterface(out, "WrongPause", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultWrongPhase represents a WrongPhase error raised by the Vault contract.
type VaultWrongPhase struct {
	Phase uint8
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error WrongPhase(uint8 phase)
func VaultWrongPhaseErrorID() common.Hash {
	return common.HexToHash("0x96fe8cdd585d6e16539084786ef0330f221a01706accefe0bc861b9b7c7ccd00")
}

// UnpackWrongPhaseError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error WrongPhase(uint8 phase)
func (vault *Vault) UnpackWrongPhaseError(raw []byte) (*VaultWrongPhase, error) {
	out := new(VaultWrongPhase)
	if err := vault.abi.UnpackIntoInterface(out, "WrongPhase", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultZeroCheckpointSize represents a ZeroCheckpointSize error raised by the Vault contract.
type VaultZeroCheckpointSize struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroCheckpointSize()
func VaultZeroCheckpointSizeErrorID() common.Hash {
	return common.HexToHash("0x207268f6adeb9d2e01da696ba5eb48ea1075ef4bdee77834a057230dd712bd54")
}

// UnpackZeroCheckpointSizeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroCheckpointSize()
func (vault *Vault) UnpackZeroCheckpointSizeError(raw []byte) (*VaultZeroCheckpointSize, error) {
	out := new(VaultZeroCheckpointSize)
	if err := vault.abi.UnpackIntoInterface(out, "ZeroCheckpointSize", raw); err != nil {
		return nil, err
	}
	return out, nil
}

// VaultZeroRefillTime represents a ZeroRefillTime error raised by the Vault contract.
type VaultZeroRefillTime struct {
}

// ErrorID returns the hash of canonical representation of the error's signature.
//
// Solidity: error ZeroRefillTime()
func VaultZeroRefillTimeErrorID() common.Hash {
	return common.HexToHash("0x8d441a47b61dc6097618283aad6717aacd1766b7c05b6ead65b000745687e9c3")
}

// UnpackZeroRefillTimeError is the Go binding used to decode the provided
// error data into the corresponding Go error struct.
//
// Solidity: error ZeroRefillTime()
func (vault *Vault) UnpackZeroRefillTimeError(raw []byte) (*VaultZeroRefillTime, error) {
	out := new(VaultZeroRefillTime)
	if err := vault.abi.UnpackIntoInterface(out, "ZeroRefillTime", raw); err != nil {
		return nil, err
	}
	return out, nil
}

