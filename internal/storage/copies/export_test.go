package copies

var FirstChoices = (*Service).firstChoices
